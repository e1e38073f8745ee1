# A mount went back to protocol version 4 with a lock, which was then never freed

**Found by** a model acting as tester, on the real programs.

**How it showed.** After one `upgrade-mount`, a second one to the older release succeeded despite a lock. That release left the file table behind at the unlock.

**Cause.** The guard read a flag that only a lock call sets, and the new worker had made none.

**Fix.** The worker asks the cluster for its version before such a handover. It costs one request.

**Test.** `TestContinuedLockRefusesHandoverToFormatWithoutFileTables`.
