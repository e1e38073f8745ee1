# The request path

## Problem

`peer-mix.yaml` ran at 3,000 to 5,000 operations per cluster CPU second against a target of five times etcd's. A profile at
72,000/s had 11% in socket writes, 10% in the scheduler and 14% on worker goroutines. 45% of this workload's reads wait
for a write, and each cost a worker, a timer and an encoding to the node itself. A third of all reads took a second hop.

## What each change gains

32 vCPUs, 150,000 operations/s for 6 s, **one run each**, with one change turned off at a time.

| Variant | Operations per CPU second | Warm read p50 / p99, ms |
| --- | --- | --- |
| All changes | 17,800 | 0.82 / 3.4 |
| No write coalescing | 14,600 | 0.54 / 3.7 |
| No client cache | 17,600 | 1.0 / 6.0 |
| No routing by key | 11,100 | 1.6 / 25 |

- Coalescing trades 0.3 ms of median latency for 22% of CPU. Without it the 0.2 ms target is missed too.
- The client cache gains nothing measurable here, because the hot keys are the written ones. It was not isolated on booking.
- Callbacks instead of workers, and transient frames, were not measured alone. The executor's and the replica's changes
  landed in the same half hour. A read still allocates its key on the node, and a closure and its payload in the client.

At 300,000/s, one run each, all outside the SLO because of one stall of about 110 ms whose cause was not found:

| Variant | Operations per CPU second |
| --- | --- |
| 5 Ps per node (kept), writes at most every 0.5 ms | 26,500 |
| 3 Ps | 27,300 |
| 2 Ps | 30,700 |
| 3 Ps, writes at most every 1 ms (the interval was kept) | 29,100 |
| 3 Ps, `batch_interval: 6ms` | 28,800, but commit p50 53 ms |

Fewer Ps were not adopted, because their effect on large objects and on the mount was not measured. A run with `GOGC=700`
landed on a starved host and says nothing.

Reads of 32 MiB rose from 1,100 to 2,860 MB/s (one run each) with recycled buffers, one node per range and two bulk
connections per node, measured together.

## The fixed cost

At 10,000 operations/s nine nodes used 4.0 cores. In that profile 23% was the Go scheduler going idle and waking, 10% its monitor
thread, 13% socket calls, 17% the replica's packets and ticks, and 7.5% the log's writes. A wakeup costs about 40 µs on this virtual
machine. `peer-mix.yaml` at 130,000 operations/s, 32 vCPUs, three runs, each change alone:

| Variant | Operations per CPU second | Warm read p99, ms | Decision |
| --- | --- | --- | --- |
| None | 16,300, 16,200, 16,300 | 1.6, 1.8, 1.5 | |
| 1 ms of timer slack for the monitor thread | 17,500, 17,500, 17,200 | 1.7, 1.5, 1.6 | Removed later: it needs `CAP_SYS_NICE`, which the shipped unit lacks |
| Huge pages for the heap, the generator's too | 18,100, 17,000, 17,700 | 1.3, 1.4, 1.4 | The setting `huge_pages`, off |
| 2 Ps per node instead of 5 | 20,200, 17,800, 18,900 | 9.8, 10.8, 7.4 | Rejected: outside the SLO |

- Every log write and sync is a blocking system call, which wakes the monitor thread, and it then polls at 20 µs plus the default slack
  of 50. Only the kernel's slack can slow it. With the slack, the fixed cost was 3.4 cores (one run).
- Huge pages were on by default for five minutes. The machine above had its memory backed in advance. On one that returns free
  memory to its host, a huge page always comes from the returned part: page faults took 15-17% of the nodes' time instead of
  under 6%, and a quarter of the generator's.
- Profile-guided optimization was not tried. It recompiles every dependency for the one binary, and over a third of the time is the kernel's.

## What was wrong

- **The first profiles measured the hypervisor.** On a fresh virtual machine half of the busy time was the first touch of
  guest pages. It appears in pprof as `write`, `memmove` and `memclr`.
- **Every call selected on two shared channels**, the node's failure signal and the generator's context. Their locks
  were a tenth or more of the client's CPU time. Both are now sharded.
- **I raised the calls that may wait for a window from 1,024 to 16,384**, to ride out that stall without errors. Their
  backoff timers saturated the client: p99 went from 2.6 to 680 ms at 200,000/s. I reverted it after 20 minutes.
- **The baseline through the mount has no rate inside the SLO**, so "twice the baseline" has no denominator there. Through the
  client it met 20,000/s and missed 25,000 and 30,000. These were single runs of 20 s, not alternated with the final ones.

On a starved host, with up to 800 s of vCPU wait in a run, `booking.yaml` at 200,000 and 240,000/s and three runs of `peer-mix.yaml` were void.

The plots in `docs/` were drawn by `bench plot` from the per-second and per-rate figures that the runs printed.
