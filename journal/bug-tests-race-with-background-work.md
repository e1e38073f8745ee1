# Tests that assumed that background work had ended

**Found by** running every package repeatedly on a loaded machine. `nice -n 19` beside other work found races in 40 runs that 400 ordinary runs had missed.
In each case of the table the product was right, and the test keeps its assertions.

| Test | Race | Fix |
| --- | --- | --- |
| `TestLostDiskCostsOnlyItsOwnBlocks` | The tests reconcile after 20 ms, so a late copy of a write of the setup was repaired, and counted | It counts the repairs since the setup |
| `TestDiskThatTakesNoWritesKeepsServing`, `TestHungDiskDelaysNoOtherWork` | The same, for the writes during the fault | They reconcile after the default of 1 s |
| `TestDirectCallFindsSubdirectoryWhileItsBaseIsRenamed` | The call could return while the rename's script was running, and the test then unmounted | It waits for the script |
| `TestBoundKeyIsReadWithoutMessageOrAllocation` | A lookup of the setup that had lost to its hedge arrived during the count | A request on each connection precedes the count |
| `TestScanRenewsSessionWhileVisitorBlocks` | A hedge opened the session on another node than the observed one | It observes whichever node served the page |
| `TestFragmentedObjectThroughEveryKindOfRead` | With the race detector, reading a replaced version took longer than the fake store's 5 s of history | Only the test's step of log time ends the history |
| `TestReadsOfAllPartitions` | Replicas that still applied the setup starved the reads. On two CPUs with the race detector it failed, and passed with the fix, in one run each | It waits until all have applied it |
| `TestWaitingReadersShareOnePollAndItsFailure` | Readers that started over 8 ms late read the source directly, as they should: 6 of 80 runs | It runs in virtual time |
| Six tests of `metadata/service` | In parallel with the race detector, each took over 60 s on a busy machine, and 4 s alone | They run in turn |
| `TestSimulatedStarvedNodesGetFewExtraAttempts` | The phase of a starved node's slices depended on the real minute. Its one failure did not recur in 390 runs of a seed over all seven phases | The phase counts from the server's creation |

**Not reproduced.** Two `dev up` once took the same port. By reading, the lock on `/dev/null` excludes that unless the two see different device nodes, as containers on the host's network do.

## Races of the product

**`TestLongReadsShareOneDurableReadPerSpanAndCacheItsSegments`** failed 3 of 300 runs. A span's segments are stored one at a time. A reader that found only the first ones fetched the others
singly, from the durable tier. It now joins the span's fetch, and none of 900 runs failed. `TestPartlyStoredSpanIsReadWholeOnlyWhileItIsInFlight` has the case.

## Delays injected into the runtime

Plain repetition finds little, because a test fails only if one goroutine is late at one point. So test binaries were built with `-overlay` on a runtime whose scheduler, channel sends,
`select` and `Mutex.Lock` sometimes sleep for up to 5, 30 or 100 ms, and each test ran alone, hundreds of times if it was cheap, under `SIGSTOP` pauses of up to 300 ms. Neither costs CPU time.
A copy of testify logged both sides of each comparison, which showed the bounds that were near.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestReadsContinueAfterPauseOfAllNodes` | **The product.** A pause inside a heartbeat showed that heartbeat a lapsed lease without a stall, and the next one a stall without a lease. The node then refused requests instead of expecting its lease. Found by reading, after one failure | The heartbeat judges the lease at its own start (`TestPauseDuringAHeartbeatExplainsLapsedLease`) |
| `TestLocateNamesEveryHolder`, `TestBlocksFollowWeightsAndRacks`, `TestCollectionAndCheckRunWithoutASite`, `TestReadsAvoidAHungBlockDiskUntilItResumes` | A pause hedged a read, made a peer a suspect or replaced a late copy, so other nodes held or served the block | Long delays are the default of the package's clusters. The tests of those mechanisms ask for the product's |
| `TestDamagedCacheFilesAreMisses` | The reads overtook the loading of the cache's index | It waits for the index |
| `TestVerificationOfADamagedDiskContinuesAfterARestart` | A repair of the setup was counted | It counts the repairs since the setup |
| `TestRejectedReadsAreDroppedByTheClientAndUploadsAlike` and the test of commits | One caller's backoffs kept the rate near that which the throttle lets through: a median of 560 and up to 1,004 sent reads, against a bound of 1,000 | Twenty callers: at most 342 in 20 runs without pauses, against the same bound |
| `TestSuccessiveCallsShareOneTimeoutDuringAnOutage` | The client counts an outage in its own ticks, which a pause stops | The bound of three timeouts is checked in virtual time |
| `TestStoppedClustersShareNoPorts` | It kept 2,700 of the machine's 6,384 ports locked until its process ended | It takes 900, and releases them |

**Sound.** Two runs of `internal/test/simulation` gave equal digests for all 412 simulations. The tests of `loadsim` are not deterministic, because the product draws from the global generator. None failed in 18 to 3,000 runs
each, and the nearest bound that varies was 135 ms against 150 ms.

**Wrong guess.** `TestLongReadsShareOneDurableReadPerSpanAndCacheItsSegments` failed twice after 5 s, which looked like a lost request. It passed 1,362 runs with enough CPU time, and pauses beyond the 1 s after which a peer is
suspected gave the same counts.

**Still sensitive.** The tests of `metadata/router` that run nine services need over one CPU with the race detector, and those of `dev/bench` offer 1,000 conflicting operations a second. Both failed on 0.4 CPUs.

## Nine services in one process

With the race detector, the nine services of the tests of `metadata/router` use about 2.5 CPUs throughout. A batch interval of 50 ms instead of 20 ms saved nothing (134 against 129 CPU seconds).
On a busy machine a transaction of 6.4 MB then took 5 s and the scan after it timed out, as did one read of 643 directories. The tests now write the same data in transactions of about 256 KiB, and read 32 directories at a time.
In two runs beside the old tests, one wait took over a tenth of its timeout instead of nine, but the tests took 44 s instead of 35 s. On two contended CPUs both versions fail.

`TestReadsContinueAfterPauseOfAllNodes` still failed 7 of 667 runs after the fix of the heartbeat. Mostly it paused the cluster before any heartbeat had seen the first lease, so it now waits for one.
**Open:** with injected delays on an overloaded machine, 2 of 318 runs still had a listing refused after the pause, because the replica counted as isolated. [The cause](bug-resumed-node-counts-as-isolated.md) was found later.
