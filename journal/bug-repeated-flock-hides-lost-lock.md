# A second flock removed the fence of a lost lock

- **Found by** the mount tester (a model). Script: `repeated_flock_hides_lost_lock`.
- **Symptom.** A nested helper locked its descriptor again, and the caller then overwrote another site's increment.
- **Cause.** A blocked `flock` frees its descriptor's lock, as a conversion does, and that included a lost one.
- **Fix.** A lock call of an owner that has a lost lock on the file gives `ENOLCK`.
- **Test.** `TestLostLockFailsReadsAndLockCallsOfItsHolder`.
- **Cost.** None.
