# The unlock of one record takes the error of another's dropped write

**Found by** a model acting as tester, in [the fix of unlocks](bug-unlock-hides-lost-writes.md). An outage dropped a write under the lock of record 0. The unlock of record 1 then got `EIO`, and that of record 0 succeeded. Before that fix both succeeded.

**Cause,** by reading. `takeUnreportedDrops` clears the marks of every holder with that descriptor or owner, whatever range is unlocked.

**Open.** No fix has been tried. Taking only the marks of the holders that overlap the unlocked range may suffice.

**Test.** `TestUnlockOfOtherRecordLeavesErrorOfDroppedWrite`, expected to fail.
