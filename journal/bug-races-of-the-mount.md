# The race detector found three races in the mount

**Found by** a model that ran about 430 of the mount's 630 tests with the race detector, which had never been done. None is known to have given a wrong answer.

| Race | Fix |
| --- | --- |
| A handover updated a locked file while its maintainer read it | Each step of the maintainer is a background task, which excludes a handover |
| A takeover answered deferred requests while the slow log was being attached | The log is attached first |
| The release of a directory read what its last listing had written. The kernel orders those, which the detector cannot see | The release takes the descriptor's mutex |

**CI** runs a dozen tests of the write path and of locks with the detector. The others take several times as long with it, and some then exceed their limits on memory or their timeouts.
A race in a supervised worker is only logged, because its exit status does not reach the test.
