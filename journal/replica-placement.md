# Replica placement in the block store

## The problem

An acknowledged block must survive a site plus a node (I1), writes must go on while a site or a node is away, and the
metadata service cannot hold a record per replica: 2 PB is at least 500 million blocks.

## Which sets of copies are enough

Two copies must lie outside each site. These rows are arithmetic; only the chosen ones were built.

| Layout | Size | Survives site + node | Writable with a site down | Read stays in the site |
| --- | --- | --- | --- | --- |
| 2 of 3, one per site | 2x when acknowledged | No | Yes | Not always |
| 1+1+1 only | 3x | Yes | No | Yes |
| 2+2+2, acknowledged at 2+2 | 6x | Yes | Yes | Yes |
| Reed-Solomon 5+4 over 3+3+3 | 1.8x | Yes | Only with another code | No: any 5 fragments span two sites |
| **1+1+1, or 2+2 while a site is away** | 3x, or 4x | Yes | Yes | Yes |

Erasure coding is the cheapest in space, but a lost or slow fragment makes a read cross the WAN, and the 5 ms limit on
warm reads depends on a whole in-site copy.

## Where the copies go

A block hashes to one of 65,536 groups, and each site ranks its nodes for a group by rendezvous hashing. Measured over
all groups (`TestPlacementIsBalancedAndAnAddedNodeTakesOnlyItsShare`):

| Nodes per site | Fullest node, in fair shares | Moved by adding a node, in fair shares |
| --- | --- | --- |
| 3 | 1.005 | 1.002 |
| 30 | 1.047 | 1.009 |
| 300 | 1.227 | 1.089 |

No group moves between two old nodes. The ranking doubles as the search order: a fallback write goes to the next node
in it, and a newly added node pushes the old holder down by one rank, so a reader that misses tries the next ranks and,
last, every node. No history of maps is kept. Nodes have no weights, so all disks are assumed equal.

## Not waiting for a silent node

A writer sends one copy per site. A refused copy goes to the next node of the same site. A copy is late when its node
misses a ping or it has taken 200 ms and four times the average; the writer then adds second copies in the other sites
and returns at the first set that satisfies I1. It cannot tell a slow node from a slow site, and 2+2 answers both.

`BenchmarkWriteBlock`, 60 writes of 1 MiB, round trips of 20 and 30 ms from the writer, in-memory disks, two runs. The
cluster map never learned of the fault.

| Fault | Median, ms | Slowest, ms | Copies per block |
| --- | --- | --- | --- |
| None | 37, 36 | 49, 39 | 3.00 |
| Dead site | 35, 37 | 90, 40 | 4.00 |
| Cut-off site | 35, 38 | 259, 236 | 4.00 |
| Paused node | 34, 35 | 256, 236 | 3.02 |
| One disk takes 50 ms per operation, first version | 37, 37 | 258, 259 | 3.7 |
| The same, late nodes remembered | 37, 37 | 238, 239 | 3.03 |

A paused node costs one late write, as it is then suspected. A slow disk answers pings, so at first each write that
targeted it (a third here) was late again and the mean was 107-112 ms. Passing over a node for 5 s after a late copy
brought the mean to 40 ms.

## Repair and rebalancing are one loop

The first plan was a coordinator per group that lists and compares replicas. It needs an election and a list of past
holders. Instead each holder asks the current targets of its own blocks whether they have them, a target fetches what
it lacks at a limited rate, and a holder that is not a target drops its copy afterwards. This covers a wiped disk, a
lost node or site, 2+2 returning to 1+1+1, adding and draining, with no state outside the block directories.

Dropping is the only dangerous step, in two ways:

- Nodes A and B hold different map versions, each sees the other as the target, and both drop. So confirmations count
  only under the dropper's map version, and a node finishes a drop before it confirms anything under a newer map
  (`TestNodesWithDifferentMapsKeepTheirCopies`).
- A target's copy exists but is corrupt. So a confirmation for a drop reads and verifies the whole copy
  (`TestSurplusCopyIsKeptWhileATargetIsSilentlyCorrupt`).

A damaged copy is marked, not deleted: when all three are damaged in different chunks, repair assembles an intact block
from them.

## What failed

The first failure detector suspected a node after a fixed 50 ms and abandoned requests to it. Under the race detector
with 48 nodes in one process, nodes suspected four healthy homes in a row and failed reads, and garbage collection
skipped healthy nodes. The limit now follows the measured ping latency, and the last candidate is always waited for: a
wrong suspicion may cost a fetch and never an error.

A node that had just discarded a corrupt log reported full redundancy, because a copy counted as intact until somebody read
it and the scrub takes a week. A random fault test then lost a second site, and about 190 blocks with it. Any damage on a
disk now starts a verification of all its blocks. Withholding "full" until that ends would raise an alarm for nine hours
after one bad sector on a 2 TB node, so 1,024 intact blocks in a row also end the alarm. A sample of 16 at each start
catches a disk that was damaged while its node was down.

Reconciliation had two costs that grew with the cluster. A block was settled under a hash of the whole map, so any of 900
nodes restarting made every node offer all its blocks again; the hash now covers only the block's own targets. And any
write made the next pass walk the whole index; unsettled blocks now have their own set. Neither was measured.
