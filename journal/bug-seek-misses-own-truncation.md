# SEEK_END missed the process's own O_TRUNC

- **Found by** a model acting as tester. After a `sendfile`, a second open with `O_TRUNC` and a write of 3 bytes, `fstat` of the first descriptor gave 3 and `SEEK_END` 20.
- **Cause.** The seek returns the cached size, which the mount set through a lookup that found the committed file.
- **Fix.** That lookup uses the size of the seek's reply.
- **Cost.** None.
- **Test.** `TestSeekToEndFollowsOwnRewriteAfterTransfer`.
- **Second fix.** If another process reads through the same kernel inode, a lower size would end its transfers early, and the seek returned the committed one. It now gets `ESTALE`
  (`TestSeekToEndBesideOtherReaderGivesNoOldSize`). The only right answer would need a commit of the unfinished rewrite.
