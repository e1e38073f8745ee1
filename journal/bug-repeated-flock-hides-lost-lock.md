# A second flock removed the fence of a lost lock

- **Found by** the mount tester (a model). Script: `repeated_flock_hides_lost_lock`.
- **Symptom.** A nested helper locked its descriptor again, and the caller then overwrote another site's increment.
- **Cause.** A blocked `flock` frees its descriptor's lock, as a conversion does, and that included a lost one.
- **Fix.** Such a `flock` gives `ENOLCK`.
- **What failed.** The same for `fcntl`, which keeps its fence anyway: SQLite takes `ENOLCK` for contention (`sqlite_commit_is_busy_after_lost_lock`).
- **Test.** `TestLostLockFailsReadsAndLockCallsOfItsHolder`.
- **Cost.** None.
