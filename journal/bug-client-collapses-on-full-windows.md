# The Go client of df01aae collapses once its windows are full

**Found by** a model acting as tester. At 150,000 offered operations a second, three runs of four fell to 16,000 to 22,000 and stayed there.

**Cause.** The error of a full window wraps `ErrOverloaded`, so a call that was shed took the branch for a node's rejection, and slept and retried three times.
That saturated the client, whose late probes then lowered the windows.

**Fix.** [The client's queue](client-queue.md): a call that may not wait for a window returns at once.

**Measured** with the nodes on six CPUs and the generator on two, raising the rate by half until under half of it succeeded. Three alternating runs on an idle machine:

| | Best step, operations/s | Last step |
| --- | --- | --- |
| df01aae | 37,000-55,000 | 4,200-6,100 of 60,000 or 90,000 |
| With the queue | 90,000 | 54,000-78,000 of 135,000 |

So at 1.5 times its capacity the client keeps 61 to 87% of its best rate. On CPUs that it shared with other work it once kept only 38%.

**Test.** `TestSimulatedSustainedOverloadKeepsTheQueueShort`.

## The second fix: a saturated client has no queue

The same script failed again at `00d2e14` and after it, on a shared machine. The generator sustained 90,000 operations/s, and at 135,000 served 11,000 to 16,000 in three runs, and 53,000 in one of `00d2e14`. The nodes were two thirds idle.

**Cause.** The first diagnosis was that the client takes its own run queue for a queue at the nodes. It does, but the small windows that follow also protect it, and ignoring the probes did not help.
The cause is the client's queue. Up to 50,000 calls of one client waited, for a window or for nodes that it had wrongly suspected, and each cost a stack and several wakeups. The scheduling delay rose to 200-400 ms.
I infer that the cache leases of 4 to 24 ms then lapse, so that every read is a miss. Rejecting a miss took about 4 µs in the client, so the rejections alone kept the process saturated.

**Fix.** While the client sheds or its queue is long, the monitor measures the scheduling delay before each tick. After 1 s in which each was at least 5 ms, the client is saturated. Then no read or commit waits,
except a commit that may have been sent, and a read that misses the cache fails before its request is prepared if no node has room. That ends 500 ms after the last long delay during shedding. A client without a long queue measures nothing.

**Attempts**, with the script's workload and CPUs. Each figure is one run on a shared machine, and equal runs differ by a factor of two.

| Change | Offered/s | Succeeded/s |
| --- | --- | --- |
| Ignore the probes' delay and silence | 135,000 | 15,000 |
| The same, and never wait for a window | 135,000 | 21,000 |
| Only never wait for a window, which would fail the burst after each pause | 135,000 | 105,000 |
| No queue once saturated | 180,000 | 9,000-15,000 |
| Also reject a read early | 180,000 | 8,000 to 108,000. The lowest run probably shed with a short queue, and so never counted as saturated |
| Also count the time of shedding (kept) | 180,000 | 57,000; 103,000 |
| Also lower the probes' target to 10 ms while saturated | 180,000 | 50,000; 77,000; 98,000. No clear gain, and a process that is busy with other work could keep its minimal windows indefinitely |

**Result**, for 5 s after a warmup of 4 s, with the same nodes. The highest rate without a failure was 90,000.

| Client | 90,000/s | 135,000/s | 180,000/s |
| --- | --- | --- | --- |
| `df01aae` | | 4,900 | |
| `f32e22b` | | 11,600 | |
| `45c7e84` | 17,800 | 29,300 | 4,200 |
| With the fix | 89,200 | 72,200; 98,400 | 57,300; 102,700 |

The script passes, with 89,100 at its last step.

| Check, one run each | `45c7e84` | With the fix |
| --- | --- | --- |
| Three stops of the client for 400 ms at 30,000/s: failures | 0 | 0 |
| The same at 60,000/s | 176,000 | 66,000 |
| 60,000 puts/s for 6 s on nodes with two CPUs: commits/s; unknown outcomes | 0-1,800; 2,759 | 2,000-5,600; 0 |
| `booking.yaml` with a twentieth of its keys on four CPUs, Go client at 10,000/s: failures, read p99 | 0, 44 ms | 0, 22 ms |
| The same through the mount at 3,000/s | 0, 463 ms | 0, 198 ms |

I take the differences in the last three rows for noise. With the kill of a site, neither failed a call of the Go client.

**Cost.** A process that is short of processor time, with over 1,024 calls waiting for 1 s, now fails them. They could wait 2 s for a window before, and until their timeout in an outage.

**Tests.** `TestSimulatedSaturatedClientHasNoQueueAndRecovers` and `TestSimulatedSaturatedClientOutlastsAnOutageOfAllNodes`. They inject the scheduling delay, so only the script shows the throughput.

## Still open

The target is 80% of the best rate at two and at ten times the capacity.

- At twice the capacity the client keeps 60 to 110%, but only after the first 3 s, in which it serves a fifth to a half. In one run of 10 s it then served 74,000 to 108,000 a second, and the base rate of 60,000 within 1 s of the fall.
- At ten times it served 22,000 to 38,000 after those 3 s, and the base rate within 2 s of the fall. By its profile the generator's own work, about 4 µs for each operation that it starts, then exceeds its two CPUs. A client cannot shed that.
- Late replies still keep the windows at their minimum. `TestSimulatedRunQueueOfTheClientIsNoOverloadOfItsNodes` shows that, and is expected to fail.

## A cost of closing the queue

A tester (a model) gave a client two processors, four computing goroutines and 1,300 callers, and killed all nodes for 3 s. About 1,400 calls failed within 2 s; before the fix none did. No failed put was applied.
Calls that wait for an outage count as a long queue. The fix stays, because a collapse lasts and these errors do not. To count only calls that wait for a window was not tried.
`TestSimulatedBriefOutageFailsNoCallOfAClientWithALongRunQueue` is expected to fail.
