# The client's queue

## Problem

On a noisy 32-core host, one run of `booking.yaml` at 100,000 operations/s failed 241,832 operations. The suspect was the new
[retry budget](retry-budget.md). **That guess was wrong.** With the client, one node, all nodes or everything stopped for 75-250 ms about
once a second, and the errors counted by message, every failure was `errWindowFull`. Three rules combined:

1. Only 1,024 calls could wait for a window, which is 20 ms of a busy client's traffic. The larger queue was only for a pause of the client itself,
   and only if it had no other in the second before. A pause of the nodes got none.
2. The waiters polled with a backoff of up to 250 ms, so new calls overtook them and windows stood empty.
3. The first call that gave up made every call that found a full window fail for 500 ms, and each such call renewed that time. Meanwhile the
   probes had shrunk the window.

What paused the client on that host was mostly its own [page faults](load-generator.md#new-pages).

## Options

| Option | Result |
| --- | --- |
| Detect more kinds of pause | Not built. A client cannot tell a pause of its nodes from the first 100 ms of an overload |
| Let every call wait for a second, by polling | An earlier prototype. Near saturation it failed up to 25 times more calls |
| A fixed, large queue | Not built. At ten times the capacity a slow client would park seconds of calls that can only time out |
| **A queue for each node, as long as what the client has recently sent in 2 s** | Chosen |

A reply hands its part of the window to the oldest waiter, so nothing polls. The waiters of a suspected node choose again at the next tick.
Overload shows as a full queue or a wait of 2 s. The client then sheds for 500 ms, with a queue of 25 ms of its requests instead of none, so that
ordinary bursts do not prolong the shedding. So does a queue that has not drained for 4 s: callers with a limit of their own on calls in progress otherwise kept it at 1 s indefinitely. The detection of pauses is deleted. A probe's round trip is limited to the ticks that have passed.

A read asks the client's cache again when it leaves the queue. After a write, every read of a hot key misses until the first is answered, so a queue of 600 ms turned
hits into requests and kept itself long. I inferred that from a run that alternated between 299,000 operations/s with no queue and 200,000-260,000 with one.
Last in, first out would also refill the key at once, but its oldest calls would time out after a pause that this queue survives.

## Results

Nine nodes and the generator on 5 cores of a busy machine, `booking.yaml` with an eighth of its keys, the pauses above, one run each.

| Rate | Failed before | Failed with the queue |
| --- | --- | --- |
| 20,000/s, of 400,000 | 16,369 | 0 |
| 30,000/s, of 600,000 | 54,777 | 57,557 |

The second rate exceeds what those cores carry in the time between the pauses, so the queue only delays the failures there, and adds 2 s of latency.

My first version counted the 2 s from a call's first wait of any kind. Calls that had waited out a stall of all nodes then failed at its end, which the simulation found.

## Under overload

One run each. Those on 32 cores had a machine to themselves.

| Run | Result |
| --- | --- |
| Puts of 1 KiB, nine nodes on 4 cores, 160,000/s for 8 s | 15,000-22,000/s, against at most 16,000 at 24,000 offered. Normal 2 s later |
| Gets of 1 KiB, nine nodes on 2 cores, 1.6 million/s for 8 s, which is only four times their best | 341,000-496,000/s, against 238,000 at 240,000 offered. Normal 2 s later. An earlier run beside other clusters fell from 271,000 to 72,000, which is not explained |
| `booking.yaml` on 32 cores, 160,000 and 200,000/s | No failure, and **outside the SLO**: commit p99 was 206-225 ms in the worst site, while the one disk took 360-500 MB/s |
| The same at 260,000 and 300,000/s | 200,000-299,000/s in most seconds, at 61-68 µs in the nodes and 33-39 µs in the generator for each operation |
| The same at 150,000/s with `--clients 40` | No failure, but the generator was 1.2 s late. 105 µs in the nodes |
| `crowded.yaml`, 300 nodes on 8 cores, without and with packs | 0 and 1 evictions, no copy. About 2,000 operations/s succeed, and **latency is not back 14 s after the load** |

`crowded.yaml` at half its rate, on 90 nodes and 5 cores of a busy machine, of 152,000 operations:

| Commit | Succeeded; unknown | Read p50 before the overload, ms | Normal after |
| --- | --- | --- | --- |
| `e1d72aa` | 96,008; 2 | 2-5 | 2 s |
| `df01aae` | 101,674; 10 | 2-3 | 8 s |
| `6f13e29` | 89,532; 83 | 66-501 | 6 s |
| The same, beside other tests | 49,500; 3,649 | 157-458 | Over 10 s |

So the queue does not help a cluster that is this short of processors, and the previous release recovers sooner.
Before the overload those 27 metadata nodes alone took 4.5 of the 5 cores, and 4.2 at `c3d3f78`, which has the queue and had a read p50 of 2 ms. I suspect that later changes
raised the cost of an active log just enough to starve the homes, which run at the lowest priority. That was not bisected.
