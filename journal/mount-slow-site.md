# A mount in a slow site

This continues [mount-round-trips.md](mount-round-trips.md#a-slow-site).

## Problem

On [900 nodes](time-at-full-size.md) a mount carried 1,300 of its 3,100 operations/s once a read inside the site took over 20 ms, and its writes got `EBUSY`.

**Method.** One mount and its generator on four CPUs, nine nodes on four others, `booking.yaml` at 3,100/s with a fifth of the keys, values of 128-512 bytes and no fault. A temporary patch delayed each reply
to a read by a lognormal time (sigma 0.5, and 1% of them five times as long), delayed commits likewise (sigma 0.3), and turned the client's bindings off, as at a home. "65/450" gives those two medians in ms;
a commit also takes its own 50. The same patch counted requests by their call stack, and `/proc/PID/task/*/wchan` showed where the generator's threads slept. At 65/450 the mount collapsed as on 900 nodes.

## Causes

1. **An open with `O_CREAT` held the lock of its directory for round trips.** Its walk had read the name, but the lookup then validated the directory and read the ancestors that give it a mode. Those had no current validity
   for much of the time: 120 ms is the longest, and a refresh began only after the previous one had arrived. The walk's result was also lost whenever the lookup blocked, and walks began only after the first wait for the lock.
2. **The permits for that lock included the read.** Six permits allow 92 opens a second at 65 ms, and 156 were offered. The others waited for 7.5 s and then got `EBUSY`. In one sample 507 threads were in such an open,
   and 466 readers slept on the lock behind them. The generator has 2,048 threads for a mount, so it then refused operations of every kind.
3. **A file's validity had ended when it arrived,** so the lookup, the open and both reads each asked a node.
4. **Requests multiplied.** A blocking request read its directories by itself, and an asynchronous read was abandoned and repeated after 100 ms.

I had suspected a create or rename that holds the lock during its commit. This workload has none: a put commits at its close, and a booking in its view.

## Options

| Option | Status |
| --- | --- |
| **A walk also reads the directories,** after the name. If all have their versions from before, its results answer every lookup of that call | Kept |
| **They answer the `OPEN` too.** An open that may write, or whose file had uncommitted content, uses only the directories | Kept |
| **Walk before any directory with a recent change,** not only a contended one, and **read before taking the permit** | Kept, from a median read of 10 ms |
| **Refresh all directories in use in one request every 20 ms.** A request that misses one waits for the first reply that covers it, and shares its own read | Kept, from 10 ms |
| **A file's validity is three round trips,** up to 120 ms and a quarter of the mount's median commit latency | Kept, from 10 ms |
| **The timeout of an asynchronous read is four medians,** from 100 to 500 ms | Kept |
| A long validity whatever commits take | Not built: one slow mount would delay every commit of a fast cluster |
| A directory's validity above 120 ms | Not built: the executor's own lease bounds it, and that bounds the stall after a failure |
| The reads reuse the open's result | Wrong: they are later calls |
| Batch the revalidations of different files | Not built: it saves packets, but no round trip |

**The bound on the validity.** Writes wait for it, and it follows the commit latency, which is a loop. Its gain is a quarter, so it adds at most a third to a commit, and never more than the 120 ms that a failed-over mount could already
add. Where execution lags by more than that, as on 900 nodes, the two waits should overlap; that was not measured. A mount that has not committed for 5 s asks for 20 ms as before.

## Results

On a 32-vCPU machine, four runs at a time, 10 s after a warmup of 6 s. 31,000 operations were offered, and requests and CPU time are divided by those offered, with the warmup. No run had a violation. Cells have one value for each run.

| Read/commit, ms | | Failed | Requests for an operation | All operations: p50, and p99, ms | The mount's CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 65/450 | Before | 6,436, 18,409, 12,057 | 3.99, 2.87, 3.36 | 1,009, 1,346, 932; 1,718, 5,804, 2,380 | 704, 570, 597 |
| | After | 0, 0, 0 | 1.19, 1.46, 1.19 | 59, 63, 58; 381, 417, 382 | 563, 661, 552 |
| | After, on three CPUs | 0 | 1.47 | 63; 407 | 527 |
| | After, on two | 1,276 | 1.59 | 795; 1,310 | 430 |
| 100/450 | After | 1 | 2.30 | 377; 1,198 | 748 |
| 150/600 | After | 2,641 | 3.18 | 1,313; 2,277 | 746 |
| 35/150 | Before, after | 0, 0 | 3.73, 1.83 | 163, 44; 400, 281 | 716, 629 |
| 25/250 | Before, after | 0, 0 | 2.85, 1.01 | 80, 23; 267, 122 | 645, 516 |
| 5/50 | Before, after | 0, 0 | 1.27, 1.25 | 7, 6; 39, 31 | 501, 492 |
| No delay | Before, after | 0, 0 | Not counted | 1, 1; 5, 6 | 402, 401 |

The second run at 65/450 and the one on three CPUs each had transactions in the warmup whose conflicts outlasted the generator's retries.

**Each change,** left out of the final version at 65/450, in one run each. Only the run without the early walks had failures, 17. So at this latency the changes overlap, and only the validity matters by itself.

| Left out | Requests for an operation | p50 / p99, ms | Commit p99, ms |
| --- | --- | --- | --- |
| The long validity | 3.41 | 263 / 657 | 1,195 |
| The batches of refreshes | 1.31 | 67 / 468 | 1,136 |
| The directories in a walk, and so the open's reuse | 1.28 | 58 / 385 | 1,233 |
| The open's reuse | 1.28 | 58 / 378 | 1,310 |
| Walks before a directory with a recent change | 1.25 | 67 / 872 | 2,308 |
| The read before the permit | 1.20 | 59 / 385 | 1,171 |

The next runs are of a first version, whose walks answered only the last lookup, after a cold start and a warmup of only 3 s.

| Left out | Failed | Requests for an operation | p50 / p99, ms |
| --- | --- | --- | --- |
| All | 12,885 | 3.34 | 1,240 / 5,767 |
| None | 484 | 1.34 | 76 / 2,423 |
| The long validity | 0 | 3.92 | 294 / 692 |
| The batches of refreshes | 10,191 | 1.42 | 333 / 6,173 |
| Walks before a directory with a recent change | 8,063 | 1.10 | 92 / 5,960 |
| The read before the permit | 3,147 | 1.22 | 77 / 3,875 |
| The directories in a walk | 0 | 1.26 | 60 / 999 |
| Shared blocking reads | 0 | 1.30 | 61 / 1,262 |
| The longer timeout | 0 | 1.33 | 70 / 2,335 |

So the lock decides whether the mount carries the load, and the validity decides the requests. The last three rows are within the noise. I had expected the validity to end the collapse, but with only it, the batches and the timeout the mount
still completed a third to a half, on a busy machine. That version also failed 11,535 at 100/450, where directories are often without a validity and each lookup took up to four round trips. That is why a walk now answers the whole call.

## What stands in the way

**Waits for a processor under the kernel's locks.** While the host withheld about ten of the 32 vCPUs, 65/450 failed 3,583 and 4,430 against 14,965 and 17,019 before, and even 5/50 failed 2,843 against 1,966. No request then asks a node
under a lock, but each still holds it for a trip through the device's queue. A booking takes the lock of `.txn` for three requests, and the p50 of bookings was 5 to 6 s. On another busy machine only about 50 of the 69 a second passed that lock. Puts queue at their
directory in the same way. The kernel takes both locks without asking the mount. [Direct calls](direct-names-and-counters.md) take neither.

Above about 120 ms even the longest validity has ended, so a get takes three round trips and a wait for its directories. At 3,100/s that needs more threads than the generator has.
