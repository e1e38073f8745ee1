# A rewrite erased the appends of a view that had renamed the file

- **Found by** a model acting as tester, by reading. It reproduced at the first attempt: a view appended to a file and renamed it, in either order, and the close of an older rewrite erased those bytes.
- **Cause.** The view committed the renamed file as one put of a new content, so the record did not show an append.
- **Fix.** A renamed file keeps its generation while only appends follow, and commits as a move and an append.
- **Cost.** One more mutation for such a file.
- **Tests.** `TestRewriteKeepsAppendsOfViewThatRenamesItsFile`, `TestRewriteInViewAfterRenameEndsPass`.
