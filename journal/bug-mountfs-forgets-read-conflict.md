# mountfs forgot the conflict of a read

- **Found by** the history tester (a model). Script: `update_returns_error_of_inconsistent_attempt`.
- **Symptom.** `Update` returned the function's own error instead of retrying.
- **Cause.** A file that changes between two calls of one read gives `ErrConflict`, and left no condition.
- **Fix.** The `Tx` remembers it, and `Commit` returns it.
- **Test.** `TestDirectUpdateRetriesAfterConflictThatAttemptHides`.
- **Cost.** None.
