# A mount with a backlog

This continues [mount-slow-site.md](mount-slow-site.md).

## Problem

On [900 nodes](time-at-full-size.md) a mount with little idle processor time carried 1,700 of its 3,100 operations/s, made 3.4 to 7 requests for each, and refused writes.

**Method.** One mount and its generator share two vCPUs, and nine nodes have four others. The load is `booking.yaml` with 30% of the keys, values of 128-512 bytes, three names in a path and no fault. A temporary
patch delayed each reply to a read by a lognormal time (sigma 0.7), delayed commits likewise (sigma 0.3), and turned the client's bindings off, as at a home. "30/150" gives those two medians in ms; a commit also takes its own 45.
"Shedding" adds a partition like one of the full size: reads of a sixteenth of the files take three times as long and 70% of them are rejected, as are 1% of all others, at 55/350 with a sigma of 0.8.
At 30/150 the mount carried 3,100/s on four vCPUs, and 2,100-2,300 on two, with 2.6-2.8 requests for each operation and bookings of 6.5 s.

## Causes

1. **The kernel's queue is first in, first out, and an operation passes it seven times.** In one sample 979 threads waited for a reply. Each validity had then ended before the next request of its operation arrived, so
   the open and both reads asked a node, which lengthened the queue. 673 more threads waited for the locks of `.txn` and of a directory, whose holders were in the same queue.
2. **The validity had a discontinuity.** If a quarter of the commit latency was less than a round trip and its margin, a file got 20 ms instead of that quarter. With commits of 200 ms that began at reads of 39 ms.
3. **A rejected read was repeated under the directory's lock.** After its walk had failed, a lookup read the name again, with four attempts. With shedding that saturated the lock of `carts/` on four vCPUs: 251 threads
   slept on it, and puts of every key took 8 s. The mounts' logs on 900 nodes had the same sign, lookups in `carts/` with up to 25 s in the stage `kernel` and the result `EBUSY`.

## Changes

**During a backlog, operations that have begun go first.** After 16 requests in a row, the readers move each lookup that starts a path at a known directory into a queue of their own. They take one from there when
the kernel's queue is empty, or after 32 other requests. Such a lookup holds no lock and its call has read nothing, so its wait costs no work. The limit: a path whose first name is a file, or that starts in a view, is never postponed.

**A file's validity is that quarter** whenever it needs more. The bound on a writer's wait is the same.

**The walk makes the second read,** before the lock, and its rejection answers the lookups of that name in the same call. Other failures still leave the lookup its own read, so the timeout is the same.

A crash of the worker now also finds the postponed lookups unanswered, like suspended ones. Before, they were in the kernel's queue, and the next worker served them.

## Results

`f32e22b` and `efd3998` alternately, three times, on an otherwise idle machine of 32 vCPUs. The three cases ran at once on separate vCPUs, for 14 s after a warmup of 4 s. No run had a violation.

| Case | | Operations/s | Failed | Requests for an operation | Commit p50, ms | Booking p50, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 3,100/s at 30/150 on two vCPUs | Before | 2,238, 2,484, 2,306 | 11,422, 8,502, 11,001 | 2.31-2.46 | 4,891-5,726 | 7,897-8,610 |
| | After | 3,115, **2,813**, 3,271 | 0, **2,978**, 0 | 1.23-1.28 | 342, **1,507**, 320 | 385, 1,065, 396 |
| 3,100/s with shedding on four | Before | 2,345, 2,284, 2,288 | 9,944, 12,672, 12,427 | 1.73-1.79 | 644-1,314; p99 12,000-14,000 | 1,227-1,380 |
| | After | 3,001, 3,006, 2,955 | 1,393, 1,323, 1,945 | 1.45-1.48 | 487-504; p99 1,300-1,900 | 673-690 |

The host withheld 59 CPU seconds in the second run after the changes, and 2 to 31 in the others. Two vCPUs have no margin: an operation takes 570-680 µs in the mount and the generator together. The failures that remain with shedding are 3-4.5% of the
operations, and 6% of the files are in that partition.

In the third case 12,400/s were offered for 4 s at 30/150 on four vCPUs. The mount completed 4,200-5,500 a second of them before the changes and 5,300-7,600 after. Commits were back at their earlier median in the third or fourth second after the load fell, and now in the second.
On a busy machine, in one run each, the earlier code had collapsed before the overload and stayed so, and the later recovered as quickly.

**Each change,** in one run each on a busy machine:

| Case | Build | Operations/s | Requests for an operation | Commit p50, ms |
| --- | --- | --- | --- | --- |
| 3,100/s at 30/150 on two vCPUs | `f32e22b` | 2,094 | 2.79 | 3,930 |
| | + admission | 3,138 | 2.08 | 778 |
| 2,600/s at 42/150 on two | `f32e22b` | 2,555 | 3.11 | 2,163 |
| | + admission | 2,695 | 3.03 | 657 |
| | + the validity | 2,508 | 1.99 | 479 |
| 3,100/s with shedding on four | Both of those | 2,854 | 1.68 | 7,926 |
| | + the walk's rejection | 3,003 | 1.46 | 504 |
| 8,000/s without a delay on four | `f32e22b`; admission and the validity | 5,509; 8,064 | 1.71; 0.97 | 1,882; 163 |

On four vCPUs the mount also carried 3,100/s without a failure at 85/800 with a sigma of 1 and 1% rejected (1.49 requests for an operation), at 55/350 with every validity cut to 40 ms (2.65), and at 40/40 (2.88).

## What failed

| Option | Result |
| --- | --- |
| A reader calls `runtime.Gosched` or `sched_yield` before it admits a lookup | 2,550-3,060 operations/s in an overload, against 2,560 without; the two pairs of vCPUs differed by as much. Dropped |
| A longer validity | Not built: among 60 mounts some write always meets a new one, so every commit of the cluster would wait for its length |
| `GOMAXPROCS=32` in the generator | No change of its CPU time or of the rate carried. Its send delay's p99 fell from 1-7 ms to 0-3 in four pairs, probably because a blocked call keeps its processor. It is no default. The single runs with shedding, an overload of four vCPUs or longer delays had it, on both sides |

I had expected the requests of a slow site to be the main cost. They were about a quarter of a collapsed mount's time, and the order of the queue decided whether it collapsed.

## What stands in the way

- **Processor time.** At 30/150 a mount takes 370-560 µs for an operation and its caller 200-290, so 3,100/s need two to three vCPUs.
- **Short commits beside slow reads.** The validity has then ended when it arrives, and a get takes four round trips. Each call must see every earlier commit, and only a wait of the writers can replace its request.

## Nine nodes at 44,000 operations/s

This target is **missed,** and the changes above do not raise the highest rate inside the SLO. The command is `tierstore bench workloads/booking.yaml --interface mount --rate RATE --warmup 6s --duration 22s --seed SEED`, with the seeds 100 to 102, on 32 vCPUs
with Linux 6.18. The first two rows alternated, and had 1.5 s of `perf` inside the fault's window. So did the last two, without `perf` and with `GODEBUG=gctrace=1`. No run had a violation.

| Commit | Offered | Inside the SLO | Warm read p99, ms | After the loss, a second | CPU seconds that the host withheld | Mounts, generator, nodes after the loss, µs |
| --- | --- | --- | --- | --- | --- | --- |
| `f32e22b` | 36,000 | None | 224, 5.6, 5.0 | All | 49, 2, 6 | 287-308, 181-187, 153-177 |
| `170bd45`, with admission | 36,000 | None; the first is void | 640, 6.4, 4.5 | All | 74, 9, 1 | 294-315, 183-186, 158-173 |
| `df187a6` | 33,000 | The third | 235, 5.3, 3.7 | All | 16, 9, 2 | 295-314, 191-195, 159-170 |
| | 44,000 | None; the second is void | 295, 406, 174 | All | 12, 9, 2 | 288-295, 172-177, 135-143 |

1. **The machine is full.** At 44,000/s an operation takes 600-615 µs, which is 27 cores with six nodes, and 310 µs of it are the kernel's time in mounts and callers. Waking the caller is 37-39% of a mount. Lookups are 17-19%, replies from nodes 9-10%,
   reading the device 9-10%, and allocation 3%. With handlers that cost nothing, the 22 cores at which [the SLO ends](mount-latency.md#the-slowest-1) would carry about 45,000/s.
2. **The ten seconds before the loss are the worse part,** with nine nodes, three mounts and cold caches. At 44,000/s every run began with a backlog, which lasted 4 to 14 s. At 33,000/s most seconds had a p99 of 3-10 ms before the loss, and of 2-4 ms after it.
3. **A mount's collection takes 50-120 ms,** and up to 300 at 44,000/s. All three mounts collect in the same second, and at 33,000/s each run had a peak of 7 to 62 ms within a second of that.
   Forced collections raised the p99 of one mount on six vCPUs from 2.9 ms to 4.2-214. Fewer processors did not help (6.6-22 ms with three or four, and 4.2 with 18), nor did a reader that yields after eight requests in a row (21-32). Those are single runs on a busy machine.
