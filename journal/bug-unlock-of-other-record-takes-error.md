# The unlock of one record took the error of another's dropped write

**Found by** a model acting as tester, in [the fix of unlocks](bug-unlock-hides-lost-writes.md). An outage dropped a write under the lock of record 0. The unlock of record 1 then got `EIO`, and that of record 0 succeeded.

**Cause.** A drop marked grants, but a program unlocks bytes. Later calls replace, merge and split grants, so marks had to be passed on, and an unlock took those of every grant of its descriptor.
A second mark, for a drop by the unlock's own commit, had other rules again.

**Fix.** One rule replaces both: a drop marks the bytes that are locked at that time, a mark ends when its owner frees the byte, and an unlock fails if it ends one.
The marks go through the same function as the locks, at the same time, so it does not matter which call applies a queued unlock.

**Rejected.** Taking the marks of the overlapping grants only. Adjacent records share one grant, so the bug would have stayed for them.

**The same mistake elsewhere.** An unlock from 1 GiB never failed, for SQLite's sake, so a program whose only record was there got no error at all. It now succeeds only if a marked range of its owner remains.
`TestUnlockOfLaterRangeSucceedsDuringCrash` had asserted that success. It now unlocks SQLite's two bytes, and expects the error from the rest.

**Cost.** None without a drop.

**Tests.** `TestUnlockOfOtherRecordLeavesErrorOfDroppedWrite`, `TestUnlockOfRecordDuringCrashReportsDroppedWrite`.

**Write-behind** counted drops for each descriptor, so it had the same bug. It also missed a drop that another process's `fsync` had reported, unless the lock file's directory was affected.
The first lock call after a drop of the queue now marks every lock (`TestUnlockOfOtherRecordLeavesErrorOfDroppedQueue`). The queue does not know its writers, so the unlock of an unrelated holder fails once too.

**Open.** Those marks end with the worker, so a lock from before a handover or crash has only the earlier rule (`TestHandoverKeepsErrorOfDroppedQueueForUnlock`, expected to fail). The first version marked every continued lock
if the mount had ever had a drop. A model acting as tester showed that each upgrade then failed every unlock. The handover state would need the marks.
