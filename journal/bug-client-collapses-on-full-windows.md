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

## Open: the client's own run queue

The same script failed again at `00d2e14` and after it, on a shared machine. The generator sustained 90,000 operations/s, and at 135,000 served 11,000 to 16,000 in three runs, and 53,000 in one of `00d2e14`. The nodes were two thirds idle.

A build that printed the client's state showed two phases. At first its goroutines waited so long for a processor that it suspected every node, and 20,000 calls of one client waited for that outage.
Then it shed steadily, with every node healthy, and sent only about 60 requests a tick. The monitor's timer runs ahead of the goroutines that read the replies, so the client takes its own run queue for a queue at the nodes, and keeps its windows at the minimum.
I infer that its cache leases lapse for the same reason, so that the reads which were hits need those windows.

No fix was built, for lack of time. The next step is to subtract the process's scheduling delay from a probe's round trip and from silence. `TestSimulatedRunQueueOfTheClientIsNoOverloadOfItsNodes` is expected to fail.
