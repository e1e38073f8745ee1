# Several disks for each node, racks and weights

**Problem.** A node had one directory, so a host with twelve disks needed RAID or twelve processes. One hung disk made the node fail its pings, a missing directory was
created on the root file system, and all nodes had equal shares.

## The unit of placement

| Option | Result |
| --- | --- |
| Each disk in the cluster map, as in Ceph | Twelve times the map and the ranking, and two disks of one host could count as two copies |
| A process for each disk | The same, and twelve caches and sets of connections |
| A hash from the group to a disk of the node | No byte in the index, but unequal or full disks cannot be avoided, and a lost disk moves other blocks |
| **The node, which records the disk in its index** | Chosen. I1 keeps counting nodes, and the protocol between nodes is unchanged |

There is one index, not one for each disk, because digests are over a group's sorted entries. The entry keeps its 24 bytes: the generation gave up one of its two.
`Device` has the files, queues and health of a disk, and sees the index through `deviceIndex`. `DeviceSet` chooses, attaches and detaches. `Layout` did not change.

## Keeping a hung disk from the others

Reads and writes have an admission for each disk. All other work goes through `waitUnlessAvoided`, which abandons the operation once the disk has stalled. Before, two
verifications on a hung disk would have taken both background slots of the node. `dropMutex` now covers the removal from the index, and no longer the unlink.

A stall first only diverts traffic, and detaches the disk after 30 s. Detaching at once would turn an overloaded controller into repair traffic. For the same reason no disk is
detached while all stall.

## Telling the other nodes

Holders ask again only when the hash of a group's targets changes. So a loss changes `Node.StorageEpoch`, after the entries have left the index. The node proposes it like an
operator's command, with its rack and weight, and reports no full redundancy until the map has it. The epoch is random: a counter that restarts at zero can return to the value in the map.

| Rejected | Why |
| --- | --- |
| Keep the entries, marked as damaged | The node would repair alone, from its own queue. Offers by the holders spread over the site |
| A field of the heartbeat | Two kinds of heartbeat and their relays would carry it, for an event that is rare |
| A new incarnation | It ends the node's roster membership |

Three disks in three sites can hold all copies of a block, and then no holder reports it. A loss therefore sets `MayHaveLostBlocks`, and the check of the references is tied to the epoch.
Until that is cleared, a node with a detached disk answers a miss with `ErrUnavailable`: "not found" from two sites means "collected", which would be false for disks that are only unmounted.

## Unmounted, new or foreign

An empty mount point and a new disk look alike. The data directory records each disk's mount point, and an empty directory on a file system nearer the root is refused.
A command to format a disk was rejected, because a replacement should need no more than a mount. Each write and unlink first looks for the identity file, since a swap
between two checks would otherwise delete another node's file of the same block. systemd's `ReadWritePaths` makes every listed path a mount point, so bind mounts within one file system are ignored.

One case is not noticed: a new data directory, and all of the node's mount points unmounted and named directly. The manual therefore says to name a directory on the disk.

## Weights

The rank is `-log(score)/weight` in fixed point, from a table of 257 integers. Nodes of equal weight compare their scores as before, so a map without weights places every block where
the previous release does. Shares are within 2% of the weights in a site of five nodes, and a change moves only that node's groups. Virtual nodes would have multiplied the cost of
each ranking. A weight from the measured capacity was rejected, because growing a file system would move data unasked.

## What real disks showed

Four ext4 images under one voter, and 150 reads and writes a second of 128 KiB without caches. One disk was frozen, one unmounted and later replaced, and one filled. All 10,500 operations
succeeded, nothing was written below the mount point, and 137 blocks were repaired, of which 125 were on the two lost disks.

**Wrong guess.** That a hung disk cannot be loaded. A frozen file system still lists and reads, so the disk was attached a second after it went out, and detached again. A disk now stays
out while any operation on it is overdue.

A disk that returns has files of blocks that were rebuilt. Each is deleted only after the indexed copy is verified, and replaces that if it is damaged. A test in which disks come and go
(`TestDisksThatComeAndGoLoseNoBlock`) left such a file behind in a third of its runs, when the indexed copy was dropped between the verification and the unlink. It is now examined again.

## For erasure coding

A shard should be an entry of the same index, so that it gets attachment, queues, scrubbing and the epoch unchanged. `localBlock` has no spare byte, so the shard's number belongs in its ID.
Two shards of a row must be on different nodes, never merely on different disks. `Node.SharesRack` and `RankNode` are the inputs for placing them, and only `Layout` and
`selectTargets` should know the code. A node cannot offer what it has lost, so the holders of a row's other shards must ask when `groupPlacement.hash` changes.
