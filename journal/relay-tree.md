# Relay tree and rounds

## Problem

Every metadata process ticked every 4 ms and sent each other process a packet: 72 packets per tick at 9 nodes and 1,980 at
45. Each voter also synced every non-empty batch by itself. Nine nodes used 4 cores at 600 operations/s, a batch crossed
the WAN three times per site, and a node that does not vote received the whole log.

## Options

| Option | Packets per interval at 9 nodes | Status |
| --- | --- | --- |
| All to all at every tick | 72 | Up to commit 653bae1 |
| Leaders send to all; receipts go to the leaders only | 54, by count | Not built: it leaves the WAN bytes as they were |
| Relay each batch through the site as it arrives | 54, by count | Not built |
| **Relay once per round** | 30, by count | Chosen |
| The same, and a leader cuts its next batch when its site's receipts arrive | 24, by count | Not built: with no clock of its own, jitter accumulates from round to round |

A round rests on one observation: a timestamp is stable only when all three streams have reached it, so nothing is lost by
holding two batches until the third arrives. One packet down, one sync and one packet up then serve all three. Processes
other than leaders need no timer, which also removes the half interval that a receipt waited for the next tick.

## Decisions

- **A relayed batch is not a relayed Raft message.** A voter takes entries from its parent's feed and builds the append
  itself. That is safe when the last entry is of the current term, because the leader's log then contains it. The leader
  drops its own append to that voter, and sends again once the voter has gained nothing for 250 ms. The first version
  carried no commit index, and the simulator showed committed entries being overwritten: the library relies on an append
  with a configuration change also committing the change before it.
- **Append responses wait for the next packet** when a durability notice covers them. The first of a term, a rejection and
  every 1 MiB go at once, because the leader's probing and flow control depend on them.
- **Receipt and notice share a packet,** so the receipt waits for the sync. Sending the receipt first and the notice with
  the next round computes to 43 ms instead of 36 ms at a uniform 30 ms. A disk that takes over half an interval is not
  waited for, since a commit needs five notices but every receipt.
- **A node that does not vote gets only its slots.** Values of other keys are removed too: the partition of a directory
  marker takes part in every create below it, and would otherwise receive all their bytes.

## Measurements

Nine nodes and the generator on one 8-vCPU AMD EPYC virtual machine, 300 puts and 300 gets of 1 KiB a second, 8 s a run,
alternating. Commit p50 is that of the slowest site. The second row also has a faster request path than the first.

| Design | Interval | Commit p50, ms | Cluster CPU, s in 8 s |
| --- | --- | --- | --- |
| All to all | 4 ms | 52.6, 51.4 | 33.5, 31.5 |
| Tree | 4 ms | 47.6, 46.7 | 27.0, 27.5 |
| Tree | 6 ms | 49.1, 48.9 | 24.2, 24.1 |
| Tree | 8 ms | 54.2, 51.1 | 24.2, 22.2 |

A wrong guess: CPU was expected to fall with the packet count, by more than half. It fell by 16%, and latency by 5 ms. On
this machine the cost is in waking an idle processor, not in the packet: a Go program that only sleeps for 2 ms uses
200 µs of CPU per sleep, and the cluster made 107,000 context switches a second. The runtime's monitor thread, which every
sync wakes, took 15% of the samples.

## The sync

One write and sync every 2 ms from a Go program on that machine, 300 times each, 4 KiB / 64 KiB. CPU includes the 200 µs
of the sleep.

| File | CPU, µs | Latency, µs |
| --- | --- | --- |
| Appended | 808 / 908 | 1,827 / 2,057 |
| **Overwritten** | 632 / 660 | 763 / 820 |
| Appended, `O_DIRECT` | 1,221 / 858 | 3,285 / 1,694 |
| Overwritten, `O_DIRECT` and `O_DSYNC` | 593 / 658 | 727 / 839 |

The log now reuses its segment files. Direct I/O gains nothing more and would need aligned frames.

Calling the runtime's `entersyscallblock` around the sync, through `go:linkname`, stops the monitor thread from polling
during it. Cluster CPU fell from 27.8, 27.1, 27.0 s to 24.0, 24.2, 22.7 s at 600 operations/s, and did not move at 30,000
(38.8, 41.2, 41.5 against 39.8, 41.6, 42.6). That is not worth a dependency on the runtime's internals, and was dropped.
