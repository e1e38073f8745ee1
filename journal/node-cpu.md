# The nodes' CPU time, and their slowest seconds

Nine nodes and the generator share one 8-vCPU virtual machine, with `booking.yaml` through the client unless stated. CPU time
and context switches come from `/proc/PID/task/*/schedstat`. Most runs were interrupted before their audit, so they show
speed only. Nothing here was measured on 32 vCPUs.

## The regression

Operations per CPU second had fallen by a fifth since `2ecec51`. At 30,000/s with site 1 down and 4 Ps a node, alternately:

| | Cores of the six nodes | Context switches/s | Commit p50 in the last second, ms |
| --- | --- | --- | --- |
| `2ecec51`, as root | 3.73, 3.95, 3.83 | 47,000-49,000 | |
| Before the changes below | 4.54, 4.54, 4.67 | 63,000-64,000 | 36, 38, 38 |
| `f74b960` | 3.59, 3.60, 3.68 | 47,000 | 38, 39, 39 |

The generator, with its clients, took 1.3-1.45 cores in all nine runs.

The guess was the executors, whose work had grown. But no function of theirs has more than 2.5% of a profile by itself. The
largest single term was the Go runtime's monitor thread, with 12% of the CPU time and 40% of the context switches. `2ecec51`
had slowed it with a privilege that the shipped unit lacks ([request-path.md](request-path.md)).

## The roofline

An estimate for that load. Each of 2,200 commits/s is applied by four executors, and again when it is destaged: 0.3 cores at
15 µs each. Its six copies of the log add 0.1. About 20,000 reads/s reach a node, which is 0.1 cores at 5 µs. That is 0.5 cores,
a seventh of what is measured.

The rest is mostly wakeups, at 20-40 µs each on this machine. At only 3,000 operations/s nine nodes took 3.3 cores and
58,000 context switches a second: 20,000 of the monitor, 12,000 in `epoll_wait`, 11,000 of threads that found no work, and 6,000 in
the log's syncs. Most belong to the 250 rounds a second, whatever those carry.

## Each change by itself

15,000/s with all sites up, a quarter of the objects, 4 Ps a node. The host withheld 0.3-0.9 vCPUs in the second round.

| Variant | Cores | Context switches/s, first round | Decision |
| --- | --- | --- | --- |
| None | 4.33, 4.60, 4.88 | 76,000 | |
| 300 µs of timer slack for every thread | 3.90, 4.43, 4.47 | 62,000 | Kept |
| The slack, and batches every 8 ms | 3.46, 4.21, 3.84 | 48,000 | Kept while the log is busy. Commit p50 rose by up to 2 ms, and the generator took 0.1-0.15 cores more |
| The slack, and profile-guided optimization | 4.13, 4.55, 4.62 | 62,000 | Rejected: no gain, and five more CPU minutes for a build |
| The slack, and `huge_pages` | 3.94, 4.48, 4.27 | 62,000 | Still off |

**Timer slack.** A thread may set only its own, and the monitor runs no Go code. But threads inherit it, so the node sets it and
executes itself again. `TimerSlackNSec=` in the unit would not reach containers.

- With 1 ms for the monitor alone it took 0.17 cores instead of 0.6, and with 300 µs for all threads about 0.3.
- I tried to restore the default in the other threads. The monitor and the runtime's template thread start new ones, so 6 of 14
  threads had the slack anyway. The slack therefore also delays the batch timer, which is why it is not 1 ms.
- A mount saved 8-19% with a slow monitor (two runs). It does not use the slack, which would take a fifth of `dropMargin`.

**The batch interval.** A caller that waits for each commit wants 4 ms, and at such a load processors are free. So the interval
doubles only from 2 MiB of log a second. Every voter derives that from the log, so the leaders agree without a message.
A `timerfd` would make ticks about 0.5 ms more punctual. It was not built, because a saturated process polls the network less
often than it checks its timers.

**No gain:** reading the page cache with a raw `preadv2`, which does not wake the monitor. It was removed.

## The slowest seconds

A temporary build logged log writes, locks, executor runs, queues and timers that took over 25 ms, and every checkpoint and
collection. Four runs of 46-55 s at 30,000/s, with 2 Ps a node, all had the first two events.

| When | Cause | Worst p99 of a second, reads / commits, ms | After the change |
| --- | --- | --- | --- |
| 5 s after the preload | Its last writes left the history of all 18 executors at once, which forced their checkpoints out of phase | 224-548 / 266-604, with 2,800-18,500 rejections | 16-117 / 75-151 and none, in five runs |
| 30 s after a site's loss, for 5 s | Block repair allocated four times the bytes that it copied | 259-477 / 411-584, with rejections in two runs | 93 / 156 (one run, with `replace_after: 6s`) |
| After a truncation, in one run | Deleting one log file took up to 97 ms inside a write, on a file system mounted with `discard` | 8 / 173 | No slow reclaim in five runs |

- **Checkpoints.** Dirty records may now use the memory that the history does not, so each executor keeps its phase. One
  checkpoint can be four times as large. This cause is a candidate for "a quarter of the runs", since it depends on whether the
  warmup has ended.
- **Repair** now takes two of its four buffers from a pool. With `repair_mib_per_second` at 32 or 16 instead of 64 the worst second had
  40 / 84 and 17 / 67 ms. The default stays, because a node that has a host to itself can afford it.
- **Deletion** runs on another thread, one file for each heartbeat. The event was too rare for those runs to show a gain.

What remains: the first second of a run has a read p99 of 20-40 ms, and so has the second in which the generator collects garbage.

## Losing the site that leads the control group

A new leader proposed the revocation only after the empty entry of its term had committed. It now proposes at once.
Simulated stall over 30 runs, `go test ./internal/simulation -run SiteLossStalls/site_0 -v -seeds 11-20`:

| | Range, ms | Median |
| --- | --- | --- |
| Before | 506-570 | 540 |
| Proposing with the empty entry | 466-521 | 505 |
| Also polling every 4 ms instead of 10 | 461-512 | 496 |

So 8 of 30 still take 0.5 s or more. On real processes at 15,000/s it was 507, 471 and 467 ms, with nothing rejected.
The rest is 280 ms of silence and five round trips of 40 ms.

## Leases near the bandwidth limit

`TestWritesRecoverFromLossOfLeaderNearTheBandwidthLimit` fails for 2 of seeds 1-16 before these changes, and for 5 of 40 after
them: nodes lack their lease for 1-14% of the failover, and the limit is 5%. With five voters left a lease needs every grant.
A grant waits for the next heartbeat, which leaves 160 ms for queueing, and the log may queue for 150. Sending those grants at once
cut the worst share to 5.5%, but 4 of 40 seeds still failed and it costs a packet for each grant. It was not kept.

## One node and its mount

The target is 0.6 cores at 2,700 operations/s, and is **missed**. Three such pairs saturate this machine, so one pair had all
the load (`site_weights: [1, 0, 0]`), with a quarter of the objects and `batch_interval: 16ms`. Every run carried the rate.

| Interface | Node | Mount | Sum |
| --- | --- | --- | --- |
| `mount` | 0.38, 0.38, 0.39 | 1.24, 1.23, 1.24 | 1.6 |
| `mount` with `GOMAXPROCS=2`, which does not spin (one run) | 0.37 | 0.94 | 1.3 |
| `mount` over io_uring (one run) | 0.39 | 1.21 | 1.6 |
| `mount-direct` (one run) | 0.37 | 0.54 | 0.9 |

The node spends over a third of its time in `sendto`: at this rate nothing shares a packet, and a read is a request from the
mount, a lookup and two replies. In the mount a FUSE message arrives about every 60 µs, so the poller never stops spinning.

## Commit latency at 180,000 operations/s

On 32 vCPUs `c5f78d6` missed the SLO through the client in three runs, with a commit p50 of 51-53 ms and a p99 of 103-149 ms. One run of
each variant below followed on another host. It had no unchanged control, so the cause is not established.

| Variant | Commit p50 / p99, ms | Node cores | SLO |
| --- | --- | --- | --- |
| A client lease of 4 ms | 53 / 159 | 13.1 | Void: the host was starved |
| Batches every 4 ms, and no timer slack | 46 / 64 | 15.0 | Met |
| The former limit on dirty records, no preallocated reserve and no time slices | 49 / 65 | 12.9 | Met |
