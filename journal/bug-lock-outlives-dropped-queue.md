# With write-behind, a lock outlives a crash that drops the writes under it

**Found by** a model acting as tester. After a crash of the worker, the holder kept its lock and read `free` where it had written `sold`. After one more lock call its unlock returned 0.

**Cause.** The next worker looked for lost changes only in the records of open descriptors, and a closed file's change is in the queue. It also started each descriptor's count of drops at its next lock call, after the drop.

**Fix.** An unreported drop of the queue loses every lock, as a descriptor's uncommitted change does. A descriptor of the previous worker counts as locked before every drop.

**Wrong first fix.** It counted only a drop that no `fsync` had reported. A model acting as tester showed that the unlock then returned 0 after another process had taken the report.

**Tests.** `TestCrashThatDropsQueuedWriteLosesItsLock`, `TestUnlockAfterHandoverReportsDropThatAnotherCallHasReported`.
