# Reads under a lost lock mixed two states (open in part)

- **Found by** the mount tester (a model). Script: `sqlite_reader_with_lost_lock_answers_wrongly`.
- **Symptom.** After a pause of the mount, one `SELECT` summed 100 accounts to 10,050 instead of 10,000.
- **Cause.** Only commits were fenced.
- **Fix.** After a read of a file that the caller has locked, the session's lease must be valid or renewable. Otherwise the read gives `ENOLCK`,
  through any descriptor of the holder (`read_of_lock_file_hides_lost_lock`).
- **Tests.** `TestLostLockFailsReadsAndLockCallsOfItsHolder`, `TestReadUnderExpiredLeaseSucceedsIfNobodyTookTheLock`.
- **Cost.** Such a read waits for a commit, or fails, once renewals have failed for 4 s.
- **Open.** Page faults, a descriptor's first transfer, and reads of other files (`TestLostLockFailsReadOfOtherFile`). Failing the holder's reads of whatever changed after the last renewal
  was designed and not built: the mount cannot tell which files a lock guards, and `expectOnlyDescendantsFenced` requires such a read of an unrelated file to succeed.

Superseded by [mount-holds-its-locks.md](mount-holds-its-locks.md).
