# The simulator, and what it changed in the control plane

"Simulated" figures come from the scenario tests of `internal/simulation`, at round trips of 20, 30 and 40 ms. "Real"
figures come from nine processes and the generator on one 8-vCPU virtual machine.

## Five seeds that refused a write

Seeds 172032, 232042, 310004, 313019 and 338014 of dc2847b had one cause, found by printing each node's log size and each
executor's durable timestamp during the unchanged runs. A fault stopped truncation for 3 to 9 s and the log filled. Once
the cluster was ready again, an executor still let its state age for `History` and then waited for `FlushInterval`,
however large the log was. The real values are 5 s each, so about 100 MB/s would also fill the log with no fault at all.

An executor now checkpoints and flushes at once when the log after its durable timestamp exceeds half the limit, up to the
timestamp that leaves `LogRetention` bytes. Shortening the history whenever the log is large was rejected without a trial:
while 2+1 executors forbid truncation it would expire snapshots for nothing.

Any protocol change gives a seed another run, so a seed is no regression test. `TestFullLogDrainsBeforeClusterIsReady`
has the last faults of each of the five, and fails without the change.

## Liveness checks

| Check | Before | Now |
| --- | --- | --- |
| A group without a leader | 30 s | 6 s from the end of the faults, and 3 s once the nodes are ready |
| A full log | 30 s | Fails when the nodes have been ready for 1 s |
| The write that must commit | Preferred a ready executor | Any partition that the node is assigned, submitted once |

Two checks were corrected afterwards. A node that joins the site which is then lost need not serve, since it has no gate.
The starvation scenario ran its final audit, which does not retry, while the nodes were still starved.

## What the seeds contain

Partial and bridged partitions; deletes, listings and prefix conditions; damaged, truncated and deleted log segments; corrupt and failing stores; flapping;
power losses of new leaders; full disks; CPU starvation; 9 to 27 metadata nodes; nodes that are added, drained and removed during the faults; splits, gates, relays
and cache leases. The history checker knows no prefixes and cannot tell which delete a read saw, so `order.go` also
requires that the order of versions explains every snapshot, listing and condition. Other checks run every 100 ms: no lease
outlives its membership, and all committed entries of a group fit in one log.

The stores are in memory, so Pebble's own recovery is not simulated, and work takes no CPU time. The second limit hid the
stall after a pause that is described below.

The profile of a seed is flat: no function has more than about 3%. With all 8 vCPUs of a machine busy:

| Each row adds a change | CPU seconds a seed |
| --- | --- |
| Before, on 64 seeds | 3.38 |
| One allocation for each message, and none for each step of an idle Raft group | 3.11 |
| `GOGC=400`, which `-seeds` now sets. At 1,200 the system time made it 3.31 | 2.66 |
| A build with `-pgo` and `GOAMD64=v3`, on a later commit and 200 other seeds | 2.31 |

Of the 24 fixed seeds, 13 fail if a gate ignores its holders, 14 if a listing ignores pending keys, 18 if the lease never
expires and 23 if prefix conditions always hold. None fails without `joinedThrough`, which needs its scenario.

## Bugs that the seeds found

| Symptom | Cause | Fix |
| --- | --- | --- |
| An endless exchange of rejected appends; a leaderless group (2 of about 4,000 seeds; the second was not replayed with the fix) | **Committed entries were overwritten.** The new relay appended entries without a commit index. A replaced voter then held two unapplied configuration changes, and was elected by a quorum of the configuration before both. Never released | A relayed change waits for its predecessor's commit |
| A group that never elects again (seed 220369 of 72a9cce) | Only the replaced voter knew that the joint configuration had ended, and a site plus a node were lost. The others needed its vote, and it had the longest log but did not campaign. By reasoning dc2847b has this too | Voters learn a committed change from any peer's report |
| Survivors evicted before dead nodes | When most of a small roster is dead, the living have the most silent links | A member that no quorum hears goes first |
| Two grace periods in a row | A leader removed itself just after its election | A leader that the voter helped to elect does not restart the period |
| Three split votes in a row | With five voters left every split is fatal | A candidate yields to one that outranks it, once a term |
| A voter evicted after a link cut | A snapshot passed its feed, and it waited seven heartbeats to subscribe | It subscribes at once |
| 200,000 packets in a millisecond | Two processes with different maps chose each other as parent and retreated in turn | At most four such moves between heartbeats |
| A failover of over 4 s | One long pause of most voters stretched the timeouts for many seconds | Seven punctual heartbeats end the stretch |

I first took the packet storm for the end of a stalled link and changed the detector. It still fired, and the change was
dropped. The fix was confirmed on the failing seed. A simulated scenario did not reproduce the storm, which needs two maps and
two messages that cross. `TestProcessesThatChooseEachOtherSendNoPacketStorm` sets both up on two replicas. The overwritten entries were first seen only as a run that did not end; the check of committed entries came after.

Reading the code gave one more: an executor whose store kept failing on a live node was never replaced, so with a site down
the log filled for ever. It is copied now, but only when the partition cannot otherwise truncate the log.

## 100,000 seeds

103,600 seeds ran on da46b89, on 38 machines of 8 vCPUs for 15 minutes. Machine n, for n in 11 to 13 and 213 to 247, ran
seeds from 10,000 n upward: all of the first 1,950, and up to 3,420. No seed broke a safety check: history, version order,
agreement or leases. Twelve failed a liveness check, and no limit was changed for them.

| Seeds | Cause | State |
| --- | --- | --- |
| 2281448 | **A group that never elects again.** The commit of a configuration change was not written in an idle group. After a restart it was joint again and needed a node that had been removed, with a site plus a node lost | Fixed: the commit is written, and a drain waits until the voters have applied it |
| 2330936 | A leader that was deposed at once waited a second grace period | Fixed |
| 2460798 | Executors on nodes that could only send counted as working, so no copy started and the log stayed full | Fixed |
| 2250222, 2161642, 2181704 | An eviction that was decided during the faults took effect after the nodes had been ready for 1 s. The write at the evicted node got `ErrUnknownOutcome` | Fixed: a node that hears a quorum finishes its waiting requests without a lease |
| 2200032, 2411570 | A surplus executor was removed while its write waited for a failover, with the same error | Fixed: it first reports the outcomes that callers await |
| 2132454 | A healthy node was evicted just before a site that could only send, with the same error. Evicting the end that hears no quorum first did not change the run | The error is fixed as above, and the choice of node below |
| 2282586 | A new voter that had not voted waited its own grace period after the leader removed itself. The run passes with 7 s for the 6 s limit | Left at first, because the wait is a safety rule (H21). Fixed below |
| 2392671 | The log was checked 170 ms after the lost site left the roster, when one node had truncated and the others not yet | Fixed: a full log is truncated at each report, not at the next heartbeat |
| 2410357 | In `raft` commit mode a gated node of a healed cluster had no lease at the instant of the audit, which does not retry | Fixed: gates measured lag from arrivals, which in that mode are a round trip ahead of any receipt |

Each fix was confirmed on da46b89 by running its seed. A fix changes the random schedule, and the seed then passes by luck,
so the last eight seeds were confirmed with their fixes switched on only for the last seconds before the failure.

Seeds 5,000,000 to 5,100,799 then ran on 0d6b3d3, which has all these fixes. None broke a safety check. Six failed a
liveness check. The table has those, the two that were left from da46b89, and two that a new fault found on 851d83e.

Each seed ran on its own commit with all the fixes compiled in and switched off, and failed at the same instant as before.
It passed with its one fix switched on at the simulated time in the last column, after the faults that lead to the failure.
Each test fails when its fix is removed.

| Seeds | Cause | Fix and test | On at |
| --- | --- | --- | --- |
| 5043962, 5069838 | A node that was added during a partition reached both sides, and the roster settled on the cut-off side | See [partial partitions](partial-partitions.md) | 20 s, 25 s, with the wrong roster in place |
| 5024955 | **A group that never elects again.** A voter was added while it and a neighbor were cut off. After a restart and the loss of a site plus a node both votes were needed, but the neighbor counted only four voters that answer | A process that a candidate asks for its vote reports itself as a voter. `TestH21VoterThatMissedItsAdditionCounts` | 28 s |
| 5071554 | A wiped site returned within 200 ms, so one map revoked it and replaced its voters. Its removal then waited for everybody's grants of the old epoch, and the log could not be truncated | Voters report revocations apart from epochs. The stall fell from 1.36 s to 0.77 s in `TestRemovalDoesNotWaitForChangeOfVoters` | 7.5 s |
| 5055343 | A store had been damaged 3 s earlier and nothing had read it. The check's write was the first to do so, and its executor failed | Executors scrub their stores. `TestDamagedStoreIsReplacedWithoutRequest` | 15.3 s |
| 5094029 | At a batch interval of 16 ms every fifth heartbeat ran 13 ms late, which counted as starvation. The timeouts stayed stretched after one pause, and a failover took over 4 s. Real intervals reach 16 and 32 ms under load | Lateness counts from the tick at which the heartbeat can run. Over 4 s fell to 1.3-1.6 s in `TestTimeoutsRecoverAtLongBatchInterval` | 12.37 s |
| 2282586 | A leader removed itself 30 ms after its election, and that contact restarted the grace period of a voter that had not voted | A leader suspends the period. The second election came after 0.7 s. `TestH21BriefLeaderSuspendsGracePeriod` | 25.4 s |
| 2132454 | A site stopped hearing while its timeouts were stretched, and so kept the stretch. Its silences crossed the limit one by one, first those of the node that it had heard longest ago, which then had the most doubtful links | A process also reports its unstretched time without a quorum, and goes first. `TestH11DeafSiteIsEvictedBeforeNodeThatItMisses` | 8.7 s |
| 6001004, 6001221 | **A group that never elects again.** A restarted voter that bridged a partition saw a better log on the side without a quorum | See [partial partitions](partial-partitions.md) | Always: it changes nothing for the first 3 s of the deadlock |

Suspending the grace period is no weaker than the rule before: a voter that heard no leader at all could already vote
after the same 3 s.

For 5055343 the error never reached a client, because the router repeats such a write at another executor. Holding the
write until the store is rebuilt would have passed the check and delayed real writes until the router's 700 ms hedge.
Passing it to another node would have repeated the router's logic. The real gap was that damage to a store could stay
unseen while the store counted for truncation. The scrub reads 128 pairs every 500 ms, so a pass over 8 million pairs takes
9 hours, and a write that meets damage before the scrub still depends on the router. The simulator damages a whole store,
which the first step finds.

## Seeds since then

All ran on spare cores of one shared machine, so they are far fewer than the 100,000 above, which has not been repeated
since the protocol changed. No seed broke a safety check.

| Code | Seeds | Liveness failures |
| --- | --- | --- |
| d413779, with starvation of subsets | 1,700: 22,000,000 to 22,001,499 and 23,000,000 to 23,000,199 | None |
| 999a643 | 1,800: 9,000,000 to 9,000,899 and 9,010,000 to 9,010,899 | None |
| Commits from 851d83e to before it | About 10,800, from 6,000,000 | 4 |
| The same, with the relay between sibling voters forced on | About 2,800, from 8,000,000 | None |
| The same, biased towards restarts, drains and lasting faults | About 5,600, from 7,000,000 | 12 |

The last three counts are approximate: for some minutes two of my loops shared an output file, so results of a few hundred
seeds may be missing. All 16 failures were in [partial partitions](partial-partitions.md). In eleven a group had no leader,
and each passes with its fix. In the other five a node that was being added became a further bridge, and a majority of sites
served on the side that the check did not expect. The fault was changed for those, and they were not replayed. The bias found
failures several times as often as the ordinary seeds, and its last one came minutes before the final commit, so more are
likely in that corner.

## Two tests that had been loosened

**The starvation scenario** again audits without waiting for the starvation to end. Restored as it was, it failed 3 of 20
seeds at pauses of 300 ms: reads were refused during brief lapses of the roster lease. Lookups and snapshots now wait for as
long as submissions do, and the simulated reads use that path after a refusal, as the router does. 100 of 100 seeds pass.
A lapse beyond the grace still refuses, as do listings.

**The 45-node tail test** again requires the p99 of all commits to be under 100 ms. The system did not change for it: a
stream leader's pause delays every commit, and one long pause of a voter is over 1% of 10 s. The pauses shared the protocol's
random generator, so each protocol change drew new ones, and the last draw gave 153 ms. They now have their own, and the
seed that the test always had gives 65 ms. So the short run detects regressions on one fixed sample, and the runs of 60 s
are the evidence for the model. Those include pauses of 500 ms, which evict a node. Its writes count as the slowest, as in
the first version of the test, and a write without an outcome at any other node fails the test.

Over 60 s, seeds 2 to 6 give a p99 of 60 to 66 ms. Seed 1 gives 104 ms, and 109 ms on a later commit, and **fails** the limit, which was not changed: a
voter pauses for 500 ms in it, and gates do not hide that. Without voters' pauses all six give 56 to 59 ms.

## CPU starvation

With every process paused for up to 300 ms at a time, the simulated roster shrank to 3 to 6 members and stayed so. Each
process now reports how late its heartbeats run, and all timeouts stretch by twice the voters' median beyond 100 ms. A lost
site cannot move a median. Cells are ranges over 4 seeds (12 in the last row), 20 s each with about 210 writes.

| Simulated; each row adds a change | Evictions, pauses of 0.3 s / 1 s | Commits, 0.3 s / 1 s |
| --- | --- | --- |
| Before | 3-6 / 8-13 | 82-127 / 0-2 |
| Stretched timeouts, and lag judged against the median | 0 / 0-3 | 176-210 / 0-2 |
| Submissions outlast a lapse of the lease | 0 / 1-3 | 197-207 / 173-214 |
| The process's own last stall is added to the stretch | not run / 0 | not run / 186-216 |

Real: 500 operations/s for 60 s, with 400 busy loops during 35 s. Only the first two rows alternated.

| Version | Evictions | Failed or unknown, of 30,000 |
| --- | --- | --- |
| dc2847b | 19, 15, 18 | 5,589; 8,158; 107 |
| As above | 3, 5, 4 | 0, 0, 0 |
| The eviction timeout stretched three times as far | 0, 0, 1 | 0, 0, 0 |
| With the fast recovery, on another machine (current) | 0, 4, 1 | 0, 0, 0 |

The median failed with a site down; see [starvation](starvation.md). Evictions under starvation are rare and not gone. Longer leases were rejected: a restarted voter must wait out the
longest possible lease, which would slow every restart. Reads wait for a lapsed lease instead.

## A leader that can only send

Its heartbeats prevented elections until it stepped down, and it kept collecting grants until its revocation. Its own
report says whom it does not hear, so voters now count it as silent for that long and grant it nothing. Both changes were
made together. The simulated stall for a site plus a leader fell from 2.1-2.4 s to 1.0-1.7 s, and yielding cut the worst of
60 seeds to 1.35 s. The independent fault tests measured 2.1 s before and 1.07 s after.

## Handing over leadership

| Simulated; slowest write while a paused site returns, 12 seeds | Median, ms | Maximum, ms |
| --- | --- | --- |
| The library's transfer | 141 | 158 |
| The order to campaign follows the last append, and a site prefers its own stream | 116 | 130 |
| The new leader sends entries before its probes are answered | 75 | 85 |

Reporting a new leader at once cut the slowest write of a simulated rolling restart from 188 to 157 ms. In three real runs
of `workloads/rolling-restart.yaml` no request failed, and the longest stall was 120, 126 and 127 ms. All of these precede
the closing of a stream ahead of its handover.

A real site that resumed from a 7 s pause still stalled the others for 550 to 700 ms, which the simulator did not show. The
guesses were an early join and a lagging successor. Timing each event showed a leader holding its lock: each of 70 queued
heartbeat responses made it encode a probe of up to 1 MB. With one probe per heartbeat the slowest write in four resumes
took 106 ms, and 257 ms in one resume of another workload.

## Divergence

An executor rebuilds when most of the partition's answering executors share a hash that it contradicts. The hash covers
keys, versions and sizes, and is sampled at the first write of each second. So a diverged executor can answer until a later
write exposes it, and a wrong value of the right size is not found. A tie is only logged.

## Each rule, removed

Each rule was removed from a copy of the source, with `go test -overlay`, and the tests of its hazard were run on 33cd728,
or later for the rules added since. The first pass found two tests that could not fail: that of H9, whose stall did not hold messages already
in flight, and that of H14, in which a hedge fetched the new record. H15 to H19 and H23 to H28 were checked on 851d83e.
Five of those 32 removals failed no test of their hazard, and the tests marked as new were added for them.

| Hazard | Rule that was removed | Tests that failed |
| --- | --- | --- |
| H1 | A submitted ID is never refused: the replica | `TestH1CutOffCoordinatorReportsUnknownOutcome` |
| H1 | A retry gets the recorded outcome | `TestH1CutOffCoordinatorReportsUnknownOutcome`, `TestH1DecisionsMoveWithTheirSlots` |
| H1 | The router reports an unknown outcome | `TestH1SubmitReportsUnknownOutcome` |
| H1 | The client does not rerun an unknown outcome | `TestH1LostReplyAppliesOnce` |
| H2 | No proposal forwarding | `TestH2FollowerDoesNotForwardProposals` |
| H2 | Effective timestamp | `TestH2EffectiveTimestampsIncrease` |
| H2 | A new leader closes through the highest timestamp | `TestH2NewLeaderClosesIdleStream` |
| H3 | A notice needs the current term | `TestH3NoticeRequiresCurrentTerm` |
| H3 | No notice during a reconfiguration | `TestH3NoNoticeDuringReconfiguration` |
| H3 | A quorum shares a term | `TestH3QuorumSharesTermAndConfiguration` |
| H3 | The local entry has that term | `TestH3CommitRequiresMatchingTerm` |
| H4 | A prefix condition waits for overlapping transactions | `TestH4PrefixConditionWaitsForUndecidedInsert` |
| H4 | It goes to every partition | `TestH4PrefixConditionSeesCheckpointedDeletion`, `TestH4PrefixConditionWaitsForUndecidedInsert` |
| H4 | It fails below the horizon | `TestH4PrefixConditionSeesCheckpointedDeletion` |
| H4 | Transactions overlap by a condition's key, by a parent directory, and by ID (three removals) | `TestH4ConditionWaitsForUndecidedWriteOfItsKey`, `TestH4ConditionWaitsForUndecidedCreationOfItsDirectory`, `TestH4RetryWaitsForUndecidedSubmissionOfItsID` (new) |
| H5 | A verdict covers the mutations | `TestH5FailedMutationAbortsAllPartitions` |
| H6 | Verdicts are pulled from any site | `TestH6VerdictsArePulledFromAnotherSite` |
| H6 | Verdicts are stored with the state | `TestH6PartNeedsVerdictsFromInsideItsParent`, `TestH6VerdictsSurviveRestartAndImport` |
| H6 | They are kept as long as the log | `TestH6VerdictsSurviveRestartAndImport` |
| H7 | Lost executors are rebuilt | `TestH7LostExecutorsAreRebuilt`, `TestH7WritesContinueWithSiteAndNodeDown` |
| H7 | They are copied as soon as the log cannot be truncated | `TestH7WritesContinueWithSiteAndNodeDown` |
| H7 | Executors on a node that hears no quorum count as lost | `TestH7ExecutorsThatHearNothingAreCopiedAtOnce` |
| H7 | Removed executors do not pin the log | `TestH7RemovedExecutorsDoNotPinLog` |
| H7 | An executor whose store fails counts as lost | `TestH7WritesContinueWithSiteAndNodeDown` |
| H8 | Each start is a new incarnation | `TestH8RestartedProcessJoinsAsNewMember` |
| H8 | Receipts belong to one incarnation | `TestH8ReceiptsBelongToOneIncarnation` |
| H8 | Grants belong to one membership | `TestH8GrantsBelongToOneMembership` |
| H8 | A process joins once nearly caught up | `TestH8OldIncarnationIsRemovedBeforeNewOneJoins` |
| H9 | Stable stops at an unknown map | `TestH9StableStopsAtUnknownMap` |
| H9 | A joiner waits for joinedThrough | `TestH9JoinerAnswersOnlyAfterItsJoinIsApplied` |
| H9 | Its executor applies joinedThrough | `TestH9JoinerAnswersOnlyAfterItsJoinIsApplied` |
| H9 | Its snapshots are at joinedThrough or later | `TestH9JoinerAnswersOnlyAfterItsJoinIsApplied` |
| H10 | A lease needs a quorum of one epoch | `TestH10LeaseNeedsQuorumOfOneEpoch` |
| H10 | A report covers grants of old epochs | `TestH10GrantorReportsOnlyExpiredGrants` |
| H10 | Removal needs the previous voters | `TestH10RemovalNeedsQuorumOfPreviousVoters` |
| H10 | Only current voters grant | `TestH10FormerVoterGrantsNothing` |
| H11 | One end of a cut link is evicted | `TestH11CutLinkEvictsOneEnd` |
| H11 | Entries come from any voter | `TestH11EntriesAreFetchedFromAnyVoter` |
| H11 | Eviction moves leaderships out | `TestH11EvictedSiteGivesUpLeadership` |
| H11 | A read from another site is not bound | `TestH11KeyOfAnotherSiteIsNotBound` |
| H12 | A receipt counts where it matches the committed log | `TestH12ReceiptCountsOnlyInCommittedLog`, `TestH12RevokedMemberWithReplacedReceiptBlocksStability` |
| H13 | Receipt marks keys as pending | `TestH13AcknowledgedWriteIsVisibleBeforeItIsApplied`, `TestH13ReadsWaitForReportedWrites` |
| H13 | Snapshots are at the reported watermark | `TestH13AcknowledgedWriteIsVisibleBeforeItIsApplied` |
| H14 | A read joins no lookup that was sent | `TestH14LookupDoesNotShareEarlierRequest` |
| H15 | A reply older than a processed invalidation is not cached | `TestH15ReplyOvertakenByInvalidationIsNotBound` |
| H15 | The holder is recorded before the key is checked | `TestH15WriteDuringGrantFindsTheLease` |
| H16 | Invalidations repeat | `TestH16LostInvalidationIsRepeated` |
| H17 | A renewal that was sent releases nothing | `TestH17SentRenewalDoesNotReleaseReceipt`, `TestH17AcknowledgementWaitsForPassedOnValidity` |
| H17 | A closed session, an evicted entry and a reset directory hold receipts (three removals) | `TestH17ForgottenHolderStillHoldsReceipt` |
| H17 | An acknowledgement waits for the validity that was passed on | `TestH17AcknowledgementWaitsForPassedOnValidity` |
| H17 | A validity holds receipts | `TestH17WriteWaitsForValidity` |
| H17 | The replica obeys the directory's limit | `TestH17PausedHolderDelaysOnlyItsKeyByOneLease` |
| H18 | A new epoch drops the bindings | `TestH18NewEpochDropsBindings`, `TestH18DetachedExecutorEndsBindings`, `TestH18RejoinedGrantorEndsBindings` |
| H18 | A late reply restores no epoch | `TestH18LateReplyDoesNotRestoreEpoch` |
| H18 | Each start has its own epochs | `TestH18NewEpochDropsBindings` |
| H18 | Another epoch's counts are ignored | `TestH18OldEpochAcknowledgesNothing` (new) |
| H18 | A detached executor ends the sessions | `TestH18DetachedExecutorEndsBindings` |
| H18 | So does a new membership | `TestH18RejoinedGrantorEndsBindings` |
| H19 | No later version is applied | `TestH19SupersededRecordIsNotSettled` |
| H19 | None is pending | `TestH19AbsentKeyIsNotSettledBeforeItsCreation` |
| H19 | The latest version is stable | `TestH19AbsentKeyIsNotSettledBeforeLaterDeletionIsStable` (new) |
| H19 | The directory asks the executor | `TestH19LookupAfterInvalidationGetsNoLease` (new) |
| H20 | A restarted voter withholds votes | `TestH20RestartedVoterWithholdsVoteUntilReadIndex`, `TestH20RestoredSiteCannotElectLeaderWithoutCommittedEntry` |
| H20 | It supports only the best log that answers | `TestH20RestoredSiteCannotElectLeaderWithoutCommittedEntry` |
| H20 | It withholds grants | `TestH20RestartedVoterWithholdsGrants` |
| H21 | Restarted voters elect after a grace period | `TestH21RestartedVotersElectAfterGracePeriod` |
| H21 | Not before it | `TestH21RestartedVotersElectAfterGracePeriod` |
| H21 | A rolled-back disk never counts | `TestH21RolledBackVoterNeverCounts` |
| H21 | Peers remember disks across a restart | `TestH21RolledBackVoterNeverCounts` |
| H21 | They also remember a forwarded status | `TestH21ForwardedStatusIsRemembered` (new) |
| H22 | An empty disk gets a new Raft ID | `TestH22VoterThatLostEntriesReturnsUnderNewID`, `TestH22WipedVoterReturnsUnderNewID` |
| H22 | So does a voter that lacks acknowledged entries | `TestH22VoterThatLostEntriesReturnsUnderNewID` |
| H22 | Voters are replaced inside their site | `TestH22VotersAreReplacedOneForOne` |
| H22 | A relayed change commits its predecessor | `TestH22RelayedChangesLeaveNoVoterTwoConfigurationsBehind` |
| H22 | The commit of a change is written | `TestH22CommitOfChangeIsWritten` |
| H22 | Voters learn a committed change from any peer | `TestH22GroupElectsWhenOnlyReplacedVoterKnowsOfCommit` |
| H23 | A relayout changes the revision; the condition compares it (two removals) | `TestH23RelayoutKeepsVersionAndFailsRevisionCondition`, `TestH23CopiedExtentsCannotCommitAfterCompaction`, `TestH23CopyIsPreparedAgainAfterCompaction` |
| H23 | A copy gets that condition | `TestH23CopyIsPreparedAgainAfterCompaction` |
| H23 | Block IDs are not reused | `TestH23EqualUploadsGetDifferentBlockIDs` (new) |
| H24 | All partitions are scanned at one timestamp | `TestH24RenamesHideNoBlockFromScan` (new) |
| H24 | It is after the upload's deadline; a later commit is refused (two removals) | `TestH24CollectionUsesTheTimestampOfItsScan` |
| H25 | `O_EXCL` commits at `open` | `TestH25ExclusiveCreateHasOneWinner` |
| H26 | A patch is conditioned on the file's identity | `TestH26OldDescriptorDoesNotPatchReplacement` |
| H27 | The close of an unwritten duplicate commits; the descriptor stays usable (two removals) | `TestH27WritesAfterCloseOfDuplicateAreCommitted` |
| H28 | A read of exactly the old size fails | `TestH28ReadOfOldSizeIsRefused` |
| H29 | Votes are requested after the sync | `TestH29CandidateDoesNotWinTermTwice`, `TestH29NoVoteIsGrantedForUnsyncedState`, `TestH29InterruptedElectionsHaveOneWinnerPerTerm` |
| H30 | A flush by a process that wrote nothing drops nothing | `TestH30CloseOnExecDropsNothing` |
| H30 | Reporting a loss does not clear it | `TestH30LossIsPermanentAndOnlyForWriters` |
| H31 | A create is conditioned on its directory's identity | `TestH31CreateFollowsItsDirectory` |
| H32 | A coordinator checks before appending | `TestH32CoordinatorAppendsNothingThatExecutorsCannotApply` |
| H32 | Limits apply only at admission | `TestH32LimitsOfAdmissionDoNotApplyToEntries` |
| H32 | An unknown operation is an error | `TestH32NoPartOfAnEntryIsSkipped` |
| H32 | An executor stops at the entry; a filter passes it whole (two removals) | `TestH32ExecutorsStopAtEntryThatTheyCannotApply` |
| H32 | It stops before its receipt | `TestH32ExecutorsStopBeforeTheirReceipt` (new) |
| I1 | Truncation needs 1+1+1 or 2+2 | `TestI1LogOutlivesTwoPlusOneExecutors` |
| I1 | So does deleting a moved store | `TestI1UnassignedStoreOutlivesTwoPlusOneExecutors` |
