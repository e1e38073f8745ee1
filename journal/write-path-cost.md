# CPU time and disk writes of a commit

## Problem

Nine nodes used two cores at 40 puts a second, and a commit cost about 5% more than at `e1d72aa`. The profiles here are from `perf`, on 10 or 20 vCPUs
of a shared virtual machine, so their shares are firmer than their times.

## New memory

At 22,000 booking writes a second, 32% of the nodes' samples were the first touch of a page, which this machine must get from its host. The log's new
segments took 9% in the page cache, although nothing reads them.

| Change | Share of the samples before |
| --- | --- |
| The log uses `O_DIRECT`. It repeats the last partial block and pads with zeros, so the format is unchanged | 9.1% in `write`; 0.9% after, in a run with reads |
| Verifying a flush formatted each blob handle, with a regular expression. That check was new since `e1d72aa` | 2.7% |
| The router encoded each transaction for a remote coordinator, and kept the copy, although the coordinator was local | 2.7% |

[An earlier trial](relay-tree.md#the-sync) found no gain in direct writes, because it measured small frames on pages that were already mapped.

## Deferred rounds

At 40 puts a second, 84% of the rounds hold no transaction. Each was still relayed, synced on nine disks and acknowledged.

| Option | Assessment |
| --- | --- |
| Stop cutting batches between transactions | The other sites would close their streams half a round trip late, which adds that to each commit |
| A longer interval | Adds half of it to each commit |
| Close each stream ahead | Only shifts the clock |
| **Cut and send empty batches, but commit them with the next transaction** | Nothing waits for them before that |

A root still completes one round in each 32 ms, so that leases and the test for black holes see progress. Its receipts stay at the last such round, or a snapshot would wait for the next.
Alternating runs of 6 s:

| | Context switches/s | Cores | Commit p50, ms |
| --- | --- | --- | --- |
| `189af7c` | 35,600, 35,400 | 1.94, 1.64 | 43.4, 43.3 |
| Direct writes | 35,100 | 1.86 | 43.0 |
| And a round at least every 16 ms | 24,400, 24,000 | 1.24, 1.32 | 43.0, 43.4 |
| **Every 32 ms** | 22,300, 22,300 | 1.10, 1.42 | 43.2, 43.6 |

Three later pairs on a busier host took 2.90, 2.91 and 3.02 cores at `189af7c`, and 1.88, 2.02 and 2.43 at `b068cfa`.
That misses half. Of the remaining switches, 40% are waits for packets and timers, 33% the runtime's monitor thread, 15% threads that found no work, and 9% the log's writes.

**Ticks from a `timerfd`** were built and dropped. A runtime timer wakes the monitor and a spinning thread as well, so I expected a tenth less. Three alternating runs had 19,800-22,500 switches a
second against 22,000-23,200, and CPU time and latency within the host's noise. At 36,000 operations a second there was no difference either.

Thirty nodes with three mounts at 7,500 operations a second have a transaction in nearly every round, so they defer none. They saturate 10 vCPUs before and after: `189af7c` completed
5,200 and 5,400 a second, and `b068cfa`, with the changes to reads and mounts as well, 6,400 and 6,500. That misses half too.

## What a busy node spends

`booking.yaml` at 200,000 operations a second with a site down, on 20 vCPUs, took 10.2 cores on the six nodes. The write path is about 57% of that, or 400 µs for each commit, and no function has 4%.

| Part | Share |
| --- | --- |
| Executing. Each commit has 1.3 mutations and about one relayout, on four executors, at 13 µs each | 18% |
| Checkpoints, flushes and compactions | 8% |
| Destaging: the scan, and four copies of each block | 7% |
| Decoding, marking and prefetching | 5% |
| The log's messages | about 5% |
| Garbage collection | 5% |
| Accepting commits | 4% |
| Cutting batches, and writing the log | 6% |

The disk wrote 440 MB/s for 30 MB/s of values. I1 requires ten times the values: six logs, and four copies of each destaged block, since this workload's inline budget holds only 2 s of writes.
So 300,000 operations a second need at least 450 MB/s of synced writes when all six nodes share one disk.
