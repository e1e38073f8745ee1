# `batch` hid an early conflict

- Found by: the mount tester (a model). Script: `batch_conflict_exit_status`.
- Symptom: the exit status was the command's instead of 75.
- Cause: only the commit was checked for a conflict, but any call in a view can fail with it.
- Fix: after a failed command, `batch` reads the state of the view.
- Test: `TestBatchReportsEarlyConflictAndSubmount`.
