# A lock that was lost in a crash could not be unlocked

**Found by** a model acting as tester, on the real programs.

**How it showed.** The unlock failed with `ENOLCK`, and so did the cgroup's reads and writes until the descriptor was closed.

**Cause.** Every lock call on a `LostDescriptor` was refused, and its record had no ranges.

**Fix.** The record keeps the ranges, also through handovers, and an unlock removes its part. The fence ends with the last range: SQLite unlocks one byte while it relies on
others. A ninth range widens an earlier one of the same owner, so the fence can last too long but never ends early.

An unlock that is in flight at the crash is run by the next worker, and still returns `ECONNABORTED` (`TestUnlockDuringCrashEndsFence`). A tester found that SQLite never repeats it.
That alone left its script failing: after an error from the unlock of its pending byte, SQLite forgets its shared range. So an unlock that does not start at byte 0 returns the result of
its repetition (`TestUnlockOfLaterRangeSucceedsDuringCrash`).

**Cost.** Handover format 3 has the ranges. After a handover in an earlier format only the close ends the fence.

**Test.** `TestUnlockEndsFenceOfLockThatWasLostInCrash`.
