# Tests of the mount that failed in under 3% of their runs

Repeating the whole package found nothing: a pass takes 15 minutes, and most of its CPU time goes to idle clusters. These setups, built with `go test -overlay`, ran about 20,000 tests in an hour.

| Setup | Found |
| --- | --- |
| The in-process store instead of the cluster, with pauses of up to 300 ms in the tests' helpers and in commits | The hedge below, and a dropped queue of [write-behind](write-behind.md#what-the-tests-found) |
| One cluster for several test processes | The restarted `sendfile` |
| `SIGURG` to the test's threads every 2 ms | The counted interrupt |
| Logging how near each count came to its limit | The read calls |
| Pauses of up to 700 ms, also between the steps of the differential test | Nothing |

| Test | Cause | Fix |
| --- | --- | --- |
| `TestH28TransferOfOldSizeIsWholeOrRefused` | The runtime's `SIGURG` restarted the `sendfile`, and a second call of the old size gets `ESTALE`. It failed 4 of 1,000 runs | The tests' transfers block the signal. None of 1,000 failed |
| `TestWorkerCrashEndsWaitingCalls` | An interrupt counted as a lock call, or a lock call restarted at the next worker | It blocks the signal |
| `TestDirectUpdateRetriesAfterConflictThatAttemptHides` | A hedge overtook the lookup that waited for the change | Its mount is pinned to one node |
| `TestPassFinishesOnReplacedFile` | The rewrite took longer than a pass may be idle | The pass goes on during the rewrite |
| `TestWriteBesideUnrelatedLockDoesNotInspectEveryDescriptor` | Unrelated reads took 350 to 1,560 of the 2,000 calls that it allows, one for each descriptor | It has 10,000 descriptors |

Three more were changed after reading them, without an observed failure. `TestUnlinkedFileLivesUntilClose` counted the objects of earlier tests, `TestHangupLeavesNoPartialBackup` could send
a second `SIGHUP` from a hedge, and the tests of `snapshotfs` took page faults in Go code, which blocks the garbage collector of the store in their process.

**What failed.** Stopping the test process itself interrupts its system calls, which a busy host does not do. A `SIGCONT` can also resume a mount that its test has stopped.

**Remains.** Some tests need a few calls to fit into one second, which is the product's limit for an idle pass and for concurrent rewrites. They fail if commits stall for longer.
