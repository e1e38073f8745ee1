# Whether a sparse pack was compacted depended on its owner

**Found by** `TestPacksThatPartitionsShareAreCompactedAndCollected`, which failed once in CI, and then in 2 of 300 runs.

**Cause.** Each owner tolerates waste of 10% of its own blocks' live bytes. When random placement gave one owner several large packs and a
short one, the short one stayed although three quarters of it were unreferenced.

**Fix.** A block that is less than half live is always compacted. The test is unchanged.

**Test.** `TestMostlyUnreferencedBlockIsCompactedWhateverElseItsOwnerHas` failed without the fix.

**Cost.** A collection may copy more, but always less than it frees by that.
