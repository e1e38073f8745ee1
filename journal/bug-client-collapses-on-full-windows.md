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
