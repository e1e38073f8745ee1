# A direct commit of many new files times out

**Found by** repeating the mount's tests on an overloaded machine: `TestDirectCommitLimits` got `EHOSTUNREACH` after 10 s, at record 1426 of 4,096.

**Cause.** The commit read all of its files in one round trip. But for each absent one it then asked separately whether a directory has that name.
So a commit of the permitted 4,096 new files reached the timeout once a read took 2.5 ms.

**Fix.** One more batch reads those directories. A commit with a single new name still uses the cached read. The commit's conditions are unchanged.
Side by side at a load average near 250, the test failed 4 times of 4 before and passed 4 times of 4 after.

**Test.** `TestDirectCommitOfNewFilesNeedsNoRoundTripForEach`.
