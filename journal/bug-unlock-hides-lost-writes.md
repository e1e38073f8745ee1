# The unlock of a lost lock acknowledged dropped writes

- **Found by** a model acting as tester. A holder wrote to a file that it kept open, the serving process crashed, and the unlock returned 0. Only `fsync` and `close` of that file failed.
  A search for the same mistake found it without a crash too, after a pause in which another mount took the lock.
- **Cause.** An unlock reported only what its own commit dropped. These writes were dropped before it, or by the step that precedes that commit.
- **Fix.** After a crash, a lost descriptor records whether any descriptor had uncommitted changes, and then fails each unlock with `EIO` until it has no range. Without a crash,
  the drop of a buffer under a lost fence marks the lost holders whose unlock would have committed it, until the writers have got the error. In both cases the unlock still frees its range.
- **Two more finds,** by a model acting as tester. An outage dropped a write under a lock that was not lost, and `upgrade-mount` forgot the marks. A drop now marks live holders too, and a lock
  that replaces another of its owner inherits the marks. The handover format is unchanged: the successor marks each holder for each open descriptor with a loss and no `fsync` since, unless its opener is unrelated.
  So an unlock after an upgrade may fail once for a drop that only a `write` has reported, or that was not under that lock.
  Counting every descriptor with a loss failed `TestUnknownOutcomeKeepsLocksOfOtherHolders`.
- **Exception.** An unlock that starts at SQLite's pending byte succeeds, because [SQLite would keep its other range](bug-unlock-after-crash.md) after an error. The unlock of that range fails instead.
- **Cost.** The records of a crash do not say who wrote, and a handover does not say why a lock was lost. So the unlock of a lost lock may also fail when its holder has lost no write.
- **Tests.** `TestUnlockReportsWritesThatCrashHasDropped`, `TestUnlockReportsWritesThatLostLockHasDropped`, `TestUnlockReportsDropOfLostLockAfterHandover`,
  `TestUnlockReportsDropUnderLiveLock`, `TestUnlockOfRecordDuringCrashReportsDroppedWrite` and `TestUnlockSucceedsAfterCrashThatHasDroppedNothing`.
