# After a crash of the worker, `fsync` denied an append that had been applied

- **Found by** a model acting as tester. An append was committed in the background, the worker crashed, and the next `fsync` failed in an outage with `EHOSTUNREACH`, which means that nothing was applied.
- **Cause.** The descriptor's record said that it had an unacknowledged commit, but the restored descriptor did not take that over.
- **Fix.** It does, so the error is `EIO`.
- **Test.** `TestFsyncAfterCrashDoesNotDenyBackgroundCommit`.
- **Cost.** None.
