# A rewrite erased the in-place write of a view that had renamed the file

- **Found by** a model acting as tester. A view wrote in place and renamed the file, in either order. The close of an older rewrite succeeded and erased those bytes. A `touch` beside the rename did the same to appends.
- **Cause.** The view gave a renamed file a new generation after any change but an append, so the record showed a put, which a later write of a rewrite may replace. [The earlier fix](bug-view-rename-hides-appends.md) covered only appends.
- **Fix.** The record gets the history that it would have without the rename. Only a truncation to zero ends the generation. Any other change in place follows the move as a truncation to the same size.
- **Cost.** One more mutation for such a file.
- **Tests.** `TestRewriteIsRefusedAfterViewRenamesAndChangesItsFileInPlace`, `TestRewriteKeepsAppendsAfterViewRenamesAndTouchesItsFile`.
