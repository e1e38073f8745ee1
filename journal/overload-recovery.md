# Recovery from overload, and the mount's memory

Runs have nine nodes on 4 vCPUs, and are single unless a count is given.

## Which load to return to

One rate served as the base of the overload and as twice the load after it. `bench --search` gives 200 operations/s through the mount and 297
through S3 with 1 KiB objects, against highest throughputs of 4,000 and 9,000. Commit p99 decides it, in trials that directly follow a preload, so
these capacities are probably low. Thirty times 297 was no overload: nothing failed. The script now takes both rates.

I expected a debt after the overload. Profiles of the first and last phase through S3 show 2.1 and 2.3 cores, of which compaction adds 0.06 and
collections 0.02. Nothing was changed for it. A second at these rates has under 100 warm reads, so its p99 is its slowest read, and the control has almost none.

## Memory of a mount

The buffers had fixed bounds, the heap had none, and the 1 MiB message of each blocked write was not counted. `--memory-limit` now divides
one figure. With 600 writers during an outage the process peaks at 230-260 MiB under a limit of 512 MiB, and at 1,500 MiB under the default of 4 GiB.

## Files of 1 MiB through the mount

| Variant | Per second at 3x, 10x, 30x | Back after |
| --- | --- | --- |
| 128 requests on large files at once (void) | 563, 306, 298 | 8 s |
| Also refusals after 9 s instead of 5 (void; dropped) | 619, 336, 335 | 8 s |
| **32 requests at once** | 698, 751, 669 | 5 s |

The refusals were the wrong guess. I infer that 128 descriptors exceeded the 64 MiB for reads, so their buffers were dropped and fetched again. The count
is now one for each 2 MiB of that memory. The resulting default of 64 was not measured. On a busy machine 128 gave 92 and 96% of a lower peak,
and a void run with 32 was slower.

## A directory's lock on a saturated host

`TestDedicatedVotersRelayThroughFaults` beside 16 busy loops on 8 vCPUs had 105 requests over 30 s before 298c78a, and none after it. But over 200 opens with
`O_CREAT` still slept on the exclusive lock, and each `getdents` of a listing waits for all of them. The table has that test's load for 38 s without faults.

| Host | Change | Before | After |
| --- | --- | --- | --- |
| 8 vCPUs, 64 loops | 16 queues of such opens, turns of at most 1 s | 103 over 30 s | 107 |
| 6 shared vCPUs, 12 loops | 6 queues; a turn lasts while its thread sleeps on the lock; `ENOMEM` for a call that gets none | Slowest listing 27 s | 13 s |
| 6 shared vCPUs, 16 loops | **The same without `ENOMEM`** | 12 over 30 s; 6,400 reads | None, but the slowest took nearly 30 s; 13,800 reads |

A call that gets no turn still takes the lock to be refused, so the queue has no hard bound. As I recall the kernel, only `ENOMEM` and `EINTR` fail a directory's lookup
without dropping the mounts below it. `ENOMEM` was returned 8 times, which did not justify a second errno for overload.

## Evictions on two vCPUs

The audit's cold reads of 64 KiB silenced a member in five of six runs. The evicted nodes had 90-200 worker goroutines and about 0.15 cores. With
eight disk lookups for each processor, one run of six evicted. A slow disk was not tried. One other eviction came during the preload,
for a lag of 1.08 s behind the log; its cause was not found.

## A third of the requests rejected

The removed window let a receiver reject an eighth. In a model of 1,000 requests/s with a buffer of 10 ms, at 30 times that load:

| `extraPerAccepted` | Rejected | Receiver busy |
| --- | --- | --- |
| **1/2** | 36% | 100% |
| 1/4 | 22% | 92% |
| 1/7 | 17% | 81% |

With ten times the buffer all three keep it busy. The smaller values were not run on a cluster.

## Objects of 1 MiB through the client

`overload 0-3 4-7 500 1GiB overload-large sdk 300`. Every run is listed, none was void, and each was back after 1 or 2 s.

| Variant | Per second at 3x, 10x, 30x | Writes at 3x | Lowest share | Reads from the durable tier |
| --- | --- | --- | --- | --- |
| Before | 430, 333, 516 | 15% | 67% | 3,400 |
| A read's first rejection starts the throttle | 601, 376, 649 (profiled) | 10% | 63% | 3,800 |
| + the disk tier pauses its writes | 807, 500, 569; 784, 526, 520 (profiled) | 9% | 62%; 66% | 7,700 in the first |
| + new segments compete for memory by frequency (dropped) | 690, 602, 558 | 9% | 81% | 6,000 |
| **+ the stream buffer grows instead** | 558, 494, 509; 641, 491, 516; 768, 553, 569 | 9-10% | 89%; 77%; 72% | 4,600-5,100 |

The margin is thin, and the last two rows differ by less than the noise. The run with 89% logged 9 lines of elections or revocations,
which were not examined. The others logged none.

- **The throttle started three seconds late,** after a read had waited a second in each node's queue. Nearly all uploads until then were sent.
  In the last two rows only a rejection after 500 ms starts it early, so that a brief one during a failover sheds nothing.
- **The share of writes was only one cause.** During the fall the disk tier's writer had 22% of the processors, mostly for new pages, which are slow
  on this VM. A node now pauses it when it rejects a large read with a scheduling delay above 1 ms. That condition is for full links, which were not run.
- **The pause alone doubled the misses,** because a bulk segment reaches most of the memory tier only through a disk hit.
- I suspect that the remaining fall comes from replaced versions, which fill the memory tier at about that time. Page faults rise from 2 to 9% of the profile.

## Objects of 1 KiB through the mount

`overload 0-3 4-7 700 1GiB overload mount 200`. Nothing in the mount was changed.

**The slow reads also occur without an overload.** The control phase has no warm read at all, so it cannot miss their limit. At a constant 100 operations/s the
median read rose from 1.5 to 2.2 ms after four seconds, for a reason that was not found. The p99 of cold reads, which also come from memory, then exceeded 5 ms
in 10 of 32 seconds. After an overload the median is 2.3-3.3 ms. The nodes use 2.2 of the 4 vCPUs at 50 commits/s, before and after it. The two mounts whose
traces I read did not collect in the last phase.

**The generator had too few processors.** With four it sent 373 ms late at p99, and with 16 it was 1 ms late. The script now sets 16.

| Run | Per second at 3x, 10x, 30x | Lowest share | Back after | Of the last 6 s, inside the SLO |
| --- | --- | --- | --- | --- |
| Four processors (void) | 2,095, 6,747, 5,017 | 74% | 4 s | 5 |
| io_uring on all 8 vCPUs (void, 918 ms late) | 2,094, 6,722, 6,784 | no fall | 7 s | 5 |
| Beside a probe of 20 reads/s | 2,093, 4,181, 3,531 | 84% | 9 s | 5 |
| Valid | 2,084, 4,544, 5,207 | no fall | 2 s | 5 |
| Valid | 2,091, 4,519, 3,361 | 74% | **over 9 s** | 2 |
| Valid | 2,091, 4,687, 6,107 | no fall | 4 s | 4 |
| Valid | 2,092, 5,926, 5,803 | 98% | 4 s | 6 |

A mount that is confined to some of the CPUs uses the device, so the io_uring run shared four vCPUs with the generator.
