# Voters on starved hosts

## Problem

In a run of `f32e22b` on 900 nodes, the hosts withheld 15-19% of the processors, and from single machines half. One such machine was a relay voter. Over a minute of the peak, with 22 MB/s of log:

| Mean age of the newest round, ms | Root | Slow relay | Its sibling | Executors |
| --- | --- | --- | --- | --- |
| Its site | 35 | 98 | 96 | 71-193 |
| The other site | 10 | 20 | 26 | 30-177, with a median of 45 |

Only their differences inside a site count. The quorum took 75-88 ms, and `stability` 220. The slowness came in episodes of 4-12 s, in which that voter's syncs took 10-47 ms instead of 1-3, and its log was up to 230 ms late.

## Changes

Model figures are from one seed, at the coordinator. Every node pauses for 6% of the time, up to 30 ms at once (`-model.pause-share 0.06`), and a slow one for 60%, up to 80 ms (`-model.slow-relays`, `-model.slow-executors`).

**The root feeds both relays** where a partition has three executors in a site. Sharing the streams gave each relay the other's delay, so neither was in the quorum. It saved nothing there:
the busiest link carried about 2.4 times the log, and now carries 2.5, or 2.7 with three sites.

**An executor leaves a relay that is 12 ms behind the other,** for 10-20 s. Heartbeats already name a voter's last entries, so their age on arrival covers the delay into the relay and out of it, with no new field.
The other relay then sends about 3.6 times the log. If that makes it the slower one, the executors use both again.

| 7,400 writes/s and one slow relay, two intervals of 2 s | p50, ms | p99, ms |
| --- | --- | --- |
| Before | 139, 147 | 222, 232 |
| With those two changes | 124, 121 | 201, 179 |

**An executor returns to a paused gate when it hears it,** unless that fails again within 200 ms. A pause of 30 ms had moved all of a relay's executors to its sibling for a second. With 30,000 writes/s on links of 50 MB/s,
the p50 was 150-156 ms before and 146 after, in one interval. A fixed avoidance of 100 ms gave 144-146 in three, but would return to a dead gate.

**A root hands its stream to a sibling** if its syncs average 8 ms and four times the sibling's, and it has led for 10 s. No root was slow in that run, but a third of the voters were at some time. In six seeds of
`TestRootWithSlowSyncsHandsItsStreamsToASibling` the slowest commit, the handover included, took 134-154 ms.

| 120,000 writes/s, a slow relay and three slow executors a site, seconds 2 and 3 after a step | `execution` and `stability`, ms | Gate lease, ms |
| --- | --- | --- |
| Before, `voter_bandwidth: 200MiB` | 182, 185 | 106-141 |
| After | 163, 185 | 100-128 |
| After, with `max_log_rate: 40MiB` | 174, 168 | 83-86 |
| After, with `max_log_rate: 16MiB` | 127, 141 | 56-61 |

So the gain needs a light log. Otherwise the remaining relay's queue lengthens the gate leases, and the slow executors hold the receipts for that long.

## Rejected

| Option | Assessment |
| --- | --- |
| A relay reports that it is slow | It needs a field, and cannot see the delay of what it sends |
| Compare the round trips of heartbeats | They miss a queue in the log's own connection |
| Send half of a paused gate's executors to the root | Its model run gave no result in three minutes, and I stopped it |

## What remains

- Every commit waits for the receipt of every voter, the slow one too. That one now only receives the log, but a bypass needs its lease to end, which takes 400 ms with a site down.
- Three slow executors a site add about 25 ms in the model, which is the gate lease less the cache lease. A gate could refuse them, but their lookups would go to partners that shed lookups in that run,
  and one that is refused moves to another gate after a second. Not built.
- Sites of 9 to 17 metadata nodes still share the streams, and their executors do not compare relays.
