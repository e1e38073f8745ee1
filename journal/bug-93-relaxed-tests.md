# Tests that had been relaxed after they failed

**Found by** a review of the history (a model).

| Test | Now |
| --- | --- |
| Power loss, last run only with mounts in one site | `TestPowerLossLosesNothing` runs in CI with a mount in each site. It shuts down ext4 without a flush, and checks that an unsynced file is lost |
| `TestBurstOfWritesOnSlowLinksDisturbsNoLease`, cut to 2 seeds | 8 seeds, and 60 pass since [a fix](leader-window.md#the-seeds-that-failed) |
| `TestStarvationDoesNotChurnRoster`, settling time doubled | 5 s again. Ten seeds pass |
| `TestStarvedClusterKeepsServing`, pauses of only 500 ms | 900 ms. 25 of 25 runs passed |
| `TestTimeoutsRecoverAtLongBatchInterval`, moved to 19 ms | 16 ms again. Ten seeds pass |

These stay as they are, because the old form was wrong:

| Change | Reason |
| --- | --- |
| Lasting partitions cut a node that joins the extra node's site | With it both sides have a majority of sites. Either may serve, and the check named one |
| The audit has 20 s for each 5,000 keys | Its work grew with the length of the run, and its limit did not |
| `TestNoReadIsColdAfterWarmup` raises `suspect_after` | A read is meant to bypass a home that is silent for 50 ms |
| Reads of a failed view or an unlinked file are not in the history | They are exceptions of promise 2 |
| A woken node may refuse, a queued call may get `EBUSY`, a short outage is waited out, and a repeated upload leaves unreferenced blocks | Each is documented behavior |
| The fixed seeds are 1 to 24 | Any change of the protocol gives a seed another run |

**Review** by a model that wrote none of them. It agreed with the rows on the joining node, the warmup, the failed view, `EBUSY` and the repeated upload, and did not verify
those on the short outage and the seeds. These objections are open:

- The audit's limit also grew for an unavailable node. It should be 20 s without progress.
- The bytes that an unlinked file returns are not checked.
- A woken node may refuse for 10 s, which is more than the guarantees allow after a short pause.
- The table omits the lowered thresholds of successful writes and reads, and the audit's reduced reads and preload window.

**Not done.** The 60 s run of `TestCommitTailWith45Nodes` still fails for seed 1, with a p99 of 111 ms against 100 ms: a voter pauses for 500 ms in it. The
fan-out benchmarks keep their lower rates, and nothing ran at 900 nodes. A mount 30 ms from its nodes is too slow for the audit of `TestDeployedCluster`. Without
FUSE the fault tests run without mounts, clock steps need a flag, and no test suspends a host.

## The four objections

| Objection | Now |
| --- | --- |
| The audit's limit | Each read of 32 keys must succeed within 20 s. The limit of the whole audit applies too |
| The bytes of an unlinked file | They must be one whole value, which the key had after the descriptor's last `fstat` that showed a link. The read is in the history with that earlier start |
| A woken node | It may not refuse after a pause of under 3 s, and one round now pauses for over 1.5 s. Only the client's reconnection is still retried. That [found a bug](bug-woken-storage-node-refuses.md) |
| Omitted rows | Below |

| Omitted relaxation | Now |
| --- | --- |
| `TestStarvationDoesNotChurnRoster` asked that half of the writes commit | 80%. Twenty seeds gave 87% to 98%; the count is taken while the last writes are in flight |
| `TestStarvedNodesDelayReadsInsteadOfRefusing` let a tenth of the affected reads have no result | 2%. Nineteen of twenty seeds had none, and one had 4 of 478 |
| The benchmark's generators share 1,024 audit reads per site and a preload window of 6 MiB | Unchanged. They were cut after [overloads of 300 and 900 nodes](bug-83-overload-does-not-end.md), and no test depends on them |

## Relaxed between e1d72aa and df01aae

A second review (a model) listed these.

| Change | Now |
| --- | --- |
| `TestLookupInViewFailsNoOtherView` passed with 49 failures in 100 | It orders the calls itself, and no view may fail before the writer's own write-back is due. Without the wait for the previous cohort it fails at once. The former test stays as `TestViewsDoNotStarveBesideLocalWriter`. To allow that one no failure was wrong: a view that finds no buffered write has a true conflict with the next one |
| The lost-lock tests read from another cgroup | The former read is `TestLostLockFailsNoReadOfOtherProcessInItsCgroup`, an expected failure: the fence covers the holder's cgroup, because the mount cannot tell who relies on a lock |
| A race test fell from 100 rounds to 10 | 100 again. About one round in 2,000 then ended both transfers early, with no mixed byte: the third call had outlasted its page, so the mount could not exclude that the others used the next one. No round may now mix, and each without such a repetition must be complete |
| `TestRewriteWithLaterWriteStays` has a commit delay | `TestLastWriteStaysOrCloseFails` has the fast case, and those of the two expected failures that went with their fix |
| The simulator trusted `IsLogFull` | It also compares the sizes with the limit |
| A durability test set `SiteRestoreAfter` to 100 ms | It stays, since the default is an hour. `TestRepairOfDrainedSiteDoesNotWaitForSiteRestoreAfter` has the same faults with the default |
| Block counts fell to 40,000 and 9,000 | 70,000 and 20,000 again |
| The bound on a lease rose from 4 to 24 ms | Unchanged: it is [a decision](lease-length.md), and the 4 ms of an unloaded holder are still asserted |
| `TestFewLookupsRepeatWhileEveryReplicaRefuses` was deleted | `TestSimulatedRefusalsOfAllReplicasCostFewAttemptsAndFailNoCall` bounds the attempts of the same fault |
| `TestRepeatedReadKeepsSizeCheck` and the holder search test were deleted | They called functions that are gone. `TestSeededReadersGetOneWholeContentOrAnError` and the lost-lock tests assert the behavior |

Of the tests that were removed after df01aae:

| Removed | Successor |
| --- | --- |
| `TestDirectExamplesSellEachSeatOnce` | The same script in `TestDirectLibraries` |
| `TestFormUploadIsNotImplemented` | `TestFormOfTheSDKStoresItsFile` |
| `TestInterruptedCallDropsWriteBuffer` | It asserted a bug. `TestHandledSignalDoesNotCancelCommit` and `TestKilledCallDropsWriteBuffer` |
| `TestMountPointListingsAreExactWithinTheirBudget` | `TestEachMountPointListingIsNew`, which allows no stale listing |
| `TestReceiptsExpire` | `TestRetryIsANewCallAfterItsReceiptHasExpired` |
| `TestShellInViewDoesNotDependOnTimesOfItsDirectories` | `TestStartOfShellInViewDoesNotDependOnTimesOfItsDirectories`. The background shell is a known issue |
| `TestStarvedClientIsNotTakenForAPausedOne` | Its mechanism is gone. `TestSimulatedRepeatedPausesFailNoCall` and `TestSimulatedSustainedOverloadKeepsTheQueueShort` |
| `TestTransferToFileResumesAtPageThatSignalLeftUnwritten` | `TestStepBackOfCopyDependsOnItsDestination` and `TestSeededCopiesWithSignalsGetOneWholeContentOrAnError` |

A model that wrote none of them reviewed the changes to tests after 00d2e14, by reading. Its objections are met: the sample of 8,000 copies, the probe's tolerance, the statuses of a repeated S3 download,
an overlay on a file of another mount, and `TestBootstrapWaitsForSilentWitness`. Two remain. A round of shared pages with a repeated request may end early, and the test of loop devices needs root.
