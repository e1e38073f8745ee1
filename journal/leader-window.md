# The leader's window

The window is removed: limiting what coordinators admit replaced it (admission.md). 2ecec51 has its code.

## Problem

A 3 x 300 cluster on 7fc7892 carried 200,000 booking operations/s with a site down, 32 MB/s of log. Then the leader of
site 0's stream was killed, which left exactly five voters. Writes stalled for 7.5 s and reached no usable rate in the 30 s
that remained, even at 60,000 operations/s. No answer was wrong, and the audit after the load passed.

The surviving leader got the writes of the stall from both sites, with their resent and hedged copies, and appended all of
them. Its memory grew by 1 GB in 5 s, its heartbeats paused for up to 2 s, and it later sent over 200 MB/s. With five voters
one late voter ends every lease and term. Each new term made every coordinator send its transactions again.

## Options

| Window of a stream | Result |
| --- | --- |
| None: 64 MiB queued and 64 MiB uncommitted | The collapse. In the simulator a burst of 3 MiB from each node on links of 20 MiB/s ends a lease in 8 of 8 seeds |
| Bytes that are not stable: 2 MiB, or the last 200 ms | 27 nodes on nine VMs at 18,000 writes/s of 2 KiB: 3,000-15,000/s for most of the run. One burst crossed one link at a time |
| The same over 300 ms, spread over 80 ms | 3,000-17,000/s for 7 s after a site's loss, where no window gave 13,000-21,000. A stall built a backlog at leaders whose links were idle, and copies of it took half of the window |
| Uncommitted bytes: 2 MiB, or the last 300 ms | Nine local nodes recovered from a site plus a node in 3-4 s instead of 1-2. 1 of 8 seeds failed |
| Only with five voters: 2 MiB plus the last 150 ms | Recovery as without a window. 2 of 24 seeds failed |
| **Only with five voters: 1 MiB plus the last 120 ms** | Recovery in 1-2 s, as without. 1 of 60 seeds fails |

While transactions wait for the window, the leader drops further copies of them.

## What is not shown

- The run at 900 nodes was not repeated. Twenty-seven nodes on nine VMs did not collapse without a window, at 18,000 or
  30,000 writes/s, so only the simulator shows that the window prevents it.
- In the seed that fails (58), a node that does not vote loses its lease. In the two that I traced under the row above it,
  such a node left a gate that was late, and its new gate sent it the backlog at once.

## The seeds that failed

`TestBurstOfWritesOnSlowLinksDisturbsNoLease` later failed 2 of 60 seeds, and `TestWritesRecoverFromLossOfLeaderNearTheBandwidthLimit` 4 of 16. A trace of
the links' queues showed one cause: a gate sent a member up to 4 MiB of each stream at once, 320 ms of the link, and the member's grants waited behind that. The window
of a gated member is now 1 MiB. All 76 seeds pass, and the time without a lease during the failover fell from up to 6.6% to 0.4-3.7%.
