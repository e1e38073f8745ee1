# Starved hosts with a site down

## Problem

In one run of `booking.yaml` on a host that withheld 210 CPU seconds, writes did not resume in the 16 s after the site was
killed. The run left no logs. The suspects were the lease of 400 ms, the site eviction after 280 ms, and retries.

## Reproduction

Overload alone does not cause it. Nine processes at two to four times their capacity, on 8, 4 and 2 vCPUs, stalled for 478, 506 and
464 ms. The kernel shares CPUs fairly, while a host stops some of them for a long time.

The simulator showed it when only some of the survivors pause. Each target pauses for up to 800 ms and then runs for up to
200 ms, for 40 s, and site 1 dies after 5 s. With all six survivors starved, 95% of writes committed. With four, 17% did,
and a partition committed nothing for up to 21 s. With two, the roster shrank to a single member.

## Cause

The timeouts stretched with the median stall of nine voters, and a dead voter counted as punctual. With a site down that needed
five starved survivors of six, although two are enough to delay every quorum. So leaders were deposed at each pause, healthy members
were evicted for hearing no quorum, and their probations doubled to 8 s. That this is what happened in the one real run is an inference.

## Changes

Means of six seeds, as two starved survivors / four. Each row adds a change. Evictions exclude those of the lost site, and
include those before its loss.

| Change | Writes committed, % | Longest stall of a partition, s | Evictions | Survivors with a lease, of 6 |
| --- | --- | --- | --- | --- |
| Before | 55 / 17 | 2.7 / 14.3 | 15.2 / 23.0 | 2.1 / 0.9 |
| The stretch follows the fastest quorum of the voters heard in the last second | 96 / 89 | 3.2 / 7.3 | 2.2 / 5.7 | 3.9 / 1.3 |
| A voter of a starved cluster sends a grant at once, not with its next heartbeat | 96 / 89 | 2.9 / 5.1 | 2.2 / 6.2 | 4.8 / 2.2 |

A lost voter still counts for a second, so that a failover has the same timeouts as before. Grants always sent at once would
double the packets of an idle cluster.

Three further changes gain nothing in that model, and each has its own case.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| No eviction until 250 ms after the cluster has regained a quorum | Ten cuts of 0.5-0.9 s between the two remaining sites | 4-13 evictions in five of six seeds | None in 60 seeds |
| No probation for an executor whose partition has no member | Lag evicts one executor after another, as [at 900 nodes](peak-run.md) | The partition refuses for a further 1-8 s | It serves at once |
| Routers send nothing to executors outside the roster | The same | Each lookup asks all six | They get none |

The last two have unit tests only. Every process tracks the loss of a quorum: when only the control leader did, a newly elected one
still evicted by old reports.

Real processes on 8 vCPUs, at 2,000 operations/s, with four survivors stopped by signals in the same pattern for 30 s. One run
each; the second lacks the prompt grants.

| | Commit p50 / p99 | Failed, unknown | Evictions of survivors | First stall |
| --- | --- | --- | --- | --- |
| Before | 1.6 / 8.9 s | 1,345, 130 | 9 | 2.6 s |
| After | 0.6 / 4.1 s | 206, 0 | 4, all before the loss | 3.0 s |

The original command, `--interface mount-preload --rate 60000` on 32 vCPUs, then ran twice with each version. Every node was
stopped for Pareto times (minimum 50 ms, alpha 1.5, at most 1.5 s), and the vCPUs waited 360-590 s for the host. Writes resumed
after 925 and 1,114 ms before, and after 544 and 726 ms afterwards. So that did not reproduce the failure. One run of the new version later
committed nothing for two seconds; its logs were not kept.

To imitate the collapse at 900 nodes, 36 nodes got 50,000 operations/s while their nine metadata nodes shared one vCPU, and a
site was killed. Neither version evicted for lag, and both committed in every second. Survivors were evicted 1 time instead
of 11. But full throughput returned 10 s after the kill instead of 5 s, with 9,641 unknown outcomes instead of 2,324. That is
one run each, of builds that also differ in execution and pacing, and the difference was not explained.

## What failed

- Stretching the age up to which the planner accepts a report changed no figure, and was dropped.
- Rejecting lookups at an executor that lags was not built. Lag also comes from a slow link, and reads would then fail
  that can be answered.

## Found on the way

A change of the random schedule made a scenario fail: a copy's source dropped the parent of a split, and the copy waited 5 s
for its timeout. It now starts again as soon as the source no longer reports that executor.

## Writes that waited for the list of revocations

`TestStarvedClusterKeepsServing` used 25 to 83% of its 20 s in twelve runs, and over half in nine of them. The simulator commits 96% of writes within 3 s under the same pauses, so the cause lay outside the log.
A node admits clients only under a list of revocations that is less than 2 s old, and reading that needs a lease. A starved node's grants mostly arrive after their lease has ended, so it could read only
every 4 to 7 s. In between it left its clients' connections unread, and they closed those as silent.

The table has the puts and appends of the three failover clients that succeeded, of about 145 each, among those sent from 2 to 16 s after the pauses began. The machine was shared.

| Option | All 14 s | The first 7 s |
| --- | --- | --- |
| Before, three runs | 32-74 | 9-31 |
| No check of the list, two runs, as the upper bound | 84-127 | 53-68 |
| A read starts every 500 ms, without waiting for the last one, three runs | 34-89 | 1-40 |
| In addition, the age counts from the call's arrival in the socket, two runs | 38-60 | 10-20 |
| **An executor's node confirms its list as of the end of its last lease,** two runs | 65-103 | 39-57 |

A lease that has ended still shows that no write became stable without this node's receipt before that end. So its executor's record was current then, and if it has the version of the node's list,
so was that list. The test then used 35 to 44% of its time in six runs. The bound of 2 s is unchanged. A node without an executor of that key still waits for a read, and its clients move to the others.

**Wrong guesses.** Evictions at the start of the pauses happen in a fifth of the simulated runs, but cost only 4% of the writes. The nodes do not lack processors: they use half of one while they run.

**Not built.** Any read that arrived before a lease was requested could be answered under that lease after its end. That would help all reads of a starved cluster, but changes I4.
