# Catching up without disturbing the survivors

## Problem

A returning site took the other two out of the SLO for up to 0.55 s. With a large store it was much worse: 4.2 s after a
wipe with 2 million keys, with a commit p99 of 280 ms.

## Causes

Each site was confined to its own two CPUs, and a temporary build logged large sends and long holds of the replica's lock.
The disturbance remained, so it was not only the returning nodes starting on the survivors' cores.

| Cause | Evidence | Change |
| --- | --- | --- |
| A leader repeats its probe at each heartbeat response, and a restarted voter's read index requests cause extra heartbeats | The same 900 KB went to one voter up to seven times in 100 ms. The leader held its lock for 20 to 90 ms at a time | Appends of several entries are limited to 64 KiB, and a repeated one replaces its unsent copy |
| All missing entries are encoded at once, for each of three voters | 2.7 MB per voter and stream after 7 s at 200 writes/s; up to 16 MiB by Raft's flow control | Entries older than 250 ms go at 4 MiB/s plus twice the stream's growth, for each peer and stream. Nothing is paced while commits are stalled, since they may wait for that peer |
| A source reads the pages of all copies at once | Each page of 2 MiB took a processor for 15 to 35 ms | One page at a time on a node, with a sleep of 1 ms after each half millisecond of work |
| Truncating a Raft log computed the encoded size of all its entries, under the lock | 2.5% of the cluster's CPU on `metadata-mix.yaml` | It reads only the entry that it needs |

## Result

`workloads/outages.yaml` on one 8-vCPU machine, with all processes sharing its cores. Three alternating runs of eb7b3eb and
24c0ecb; the host took 2 to 82 CPU seconds of each. The figures are milliseconds outside the SLO after the return.

| Site 1 returns after | Before | After | Before, 1 million more keys | After, the same |
| --- | --- | --- | --- | --- |
| A wipe | 399, 399, 399 | 0, 54, 49 | 2,449, 2,349, 1,599 | 49, 54, 55 |
| A kill | 67, 0, 0 | 449, 0, 49 | 549, 49, 49 | 49, 0, 49 |
| A kill, with one more node | 49, 149, 249 | 49, 0, 49 | 59, 299, 49 | 99, 49, 0 |
| A pause, with one more node | 0, 49, 99 | 0, 0, 49 | 49, 0, 0 | 49, 0, 1,049 |

The six copies after the wipe take 5.4 s instead of 2.2 s. The changes were not measured one at a time, except that pacing the
log alone left a wiped site's return at 499 ms, on a busy host.

The report's resolution is 50 ms, and nine slow reads in a second make a miss. With each site on its own CPUs, three runs gave 0 or
one such step for every return. The survivors then log nothing slow; the generator, which also starts the nodes, was 17 ms late
in one. The 449 ms fell in a period in which reads were slow before the return too. In the 1,049 ms, Pebble was compacting the
copies that the survivors had just made.

## A process that joined before it had caught up

A later run of `outages.yaml` stalled writes for 243, 265 and 320 ms at the three returns of restarted processes, and left
the SLO for 550-650 ms. The logs showed each joining 300 ms after its start. Its lag was the time for which it had tried to
reach the committed entries, so it was below the limit of 200 ms at first, however far behind it was. Writes then waited
for it, and its entries stayed paced until they had stalled for 250 ms. The simulated return had too small a backlog to show it.

A process now joins only after it has reached the committed entries once. The slowest simulated write fell from 179-208 ms
to 56 ms (60 seeds). In two real runs the stalls were 46-68 ms, which is about one commit. Five of the six returns were outside
the SLO for 0-100 ms. One took 400 ms, with a warm-read p99 of 7 ms while the nodes started on the survivors' CPUs.

## What failed

- Pausing between whole pages, for three times as long as a page took, made it worse: the same 20 ms bursts went on for longer,
  and the survivors were outside the SLO for 13 s. The work had to be cut into steps shorter than a read's limit.
- A thread of low priority was rejected without a trial. It would hold one of Go's processors, and locks that requests need.

## Left

When a site and a node are lost, survivors copy that node's partitions from each other. With a million keys they are back in the
SLO after 0.7 to 2.7 s, against 1.4 to 2.3 s before: the receiver's writes and compactions are not paced.

## A wiped site under booking traffic

A million keys, site 1 wiped for 6 s, and clients in the other two. One run each. No call failed.

| Setup | Survivors outside the SLO after the restart | Slowest commit |
| --- | --- | --- |
| Mounts at 14,000 operations/s; 32 shared vCPUs, from which the host withheld 114 s; one disk | 5.9 s | 278 ms |
| Go client at 8,000/s, values of 512 bytes; 10 shared vCPUs; one disk | 7.4 s | 857 |
| The same on tmpfs | 7.3 s | 693 |
| The same on tmpfs, with 15 vCPUs for the survivors and 5 for site 1 | 1.5 s | 403 |

So most of the miss is the rebuilding nodes' use of shared processors, and the copies, which take 6 s, leave the survivors inside the SLO. **The first
1.5 s still miss it,** with a write stall of 282 ms and a warm-read p99 of 114 ms. In that time the voters change, the new ones get the log, and six exports start.
I did not find out which of those it is.
