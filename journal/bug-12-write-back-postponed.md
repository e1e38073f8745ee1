# Write-back stopped after a large write

- **Found by** the mount tester (a model). Scripts: `write_back_never_runs_after_large_write`.
- **Symptom.** Other sites saw nothing while writes continued.
- **Cause.** Any recent write postponed the write-back of a buffer with an upload.
- **Fix.** The postponement is gone.
- **Tests.** `TestWriteBackRunsWhileWritesFollowLargeWrite`.
- **Cost and limits.** A long in-place stream waits for a commit every 0.5 s. The throughput was not measured.
