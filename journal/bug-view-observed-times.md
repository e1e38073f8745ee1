# A view ignored the mtime that it had shown (partly fixed)

- Found by: the mount tester (a model). Script: `batch_ignores_observed_mtime`.
- Symptom: a `batch` decided by a file's mtime, and committed although the file had been rewritten to the same size.
- Cause: `stat` is a condition on the size only.
- Fix: `batch` makes its view strict, so that `stat` of a file is a condition on its version. In any view, so is `stat` of a
  file that the view then removes or rewrites. Open: other views cannot do this by default. Runtimes call `fstat` at each
  `open`, FUSE does not say which fields a caller uses, and transactions on different ranges of a file are promised not to
  conflict. The store also has no condition on a directory's times.
- Test: `TestBatchReportsEarlyConflictAndSubmount`, `TestStrictViewConflictsWithModifyTime`,
  `TestAttributesReadInViewAreConditions`. Expected failure: `TestViewConflictsWithModifyTimeOfUnchangedFile`.
- Cost: more conflicts for `rm` and for `batch`.
- Follow-up: a read after the `stat` advanced the version in that condition (script `view_read_drops_condition_of_stat`, same finder).
  The view now keeps the version of the first `stat` (`TestReadInViewKeepsConditionOfStat`).

Superseded by [view-observations.md](view-observations.md).
