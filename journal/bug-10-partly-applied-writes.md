# An errno denied writes that had applied

- **Found by** the mount tester (a model). Scripts: `close_says_not_applied_for_partly_applied_writes`, `worker_crash_estale_applied`.
- **Symptom.** `close` gave `EHOSTUNREACH`, or `ESTALE` after a crash, and a part of the data was in the file.
- **Cause.** Nothing recorded a write-back since the last acknowledgment.
- **Fix.** The descriptor and its crash record have that flag, and the errno is then `EIO`.
- **Tests.** `TestPartlyAppliedChangesGiveEIO`, `TestCrashDuringWriteBackGivesEIO`.
- **Cost and limits.** `EIO` also replaces `ENOSPC` and `ENOLCK` in that case.
