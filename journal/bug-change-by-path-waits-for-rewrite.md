# setxattr and utimensat by path returned without a commit

- **Found by** a model acting as tester. In a process with an open rewrite of the file, both calls returned 0, other sites read the former values, and a failed rewrite lost them.
- **Cause.** Every change of the writer's process joined the rewrite's buffer, except those of the mode and owner.
- **Fix.** `isBesideRewrite` decides for every attribute. Unless the call uses a descriptor of the rewrite, it commits by itself on the committed version and leaves the buffer, so the close does not repeat it. The mtime also stays in the buffer, because that commit sets one in any case.
- **Cost.** One commit for each such call.
- **Test.** `TestChangeByPathBesideOwnRewriteCommitsAtOnce`.
