# A node with 15 million blocks

**Problem.** Measured on e1d72aa: default ext4 refused new names in the one block directory at 7.59 million. At 4.8 million the index took 917 MiB and 31 CPU seconds
to open, and each `status` listed and sorted the directory for 26 s. Every restart sent each block's ID to both other sites.

## Directories

| Option | Result |
| --- | --- |
| Require `large_dir` or XFS | A note is no fix, and `status` would still list everything |
| A directory for each of the 65,536 groups | In a small site a node has 22,000 of them, each with a `mkdir`, a sync at every start, and 4 KiB |
| 256 directories by bits that placement does not use | Even at any size, but every directory has blocks of every group |
| **256 directories by the group's low byte** | Chosen. Each worker loads whole groups without a lock. With 300 nodes a directory has 0 to 5 groups, at most about 340,000 names |

Both layouts are always readable, and a bit in the index says where a file is, so the migration has no state of its own.
It links up to 1,024 files, syncs their subdirectory, flips the bits and unlinks the old names. `rename` would take one call, but it changes two directories,
and any concurrent sync of the old one may persist the removal alone; ext4's journal happens to prevent that, POSIX does not. The power-loss test builds that image.

A read that races with a move finds its file gone. It used to mark the copy as damaged; it now compares the entry's revision, and reads again.

## Index

| Option | Bytes per block | Result |
| --- | --- | --- |
| Two Go maps, as before | 200 | |
| One map with small values | 30 to 60, twice that before a collection | No order, so no ranges and no cursor |
| Pebble | On disk | A second record of the files, to be kept consistent across power cuts |
| **A sorted slice for each group** | 24, plus at most a quarter | Chosen. IDs start with a deadline, so insertions are near the end |

Times and placement hashes left the entries: a small map has the blocks of the last second, and the group has the hash.

Lazy loading was considered and not built. On an SSD the parallel load meets the target. On a spinning disk one subdirectory takes about 6 s (computed: 1,200 scattered
blocks), which no read could wait for either. That case needs an index file.

## Digests

A digest for each group, kept incrementally, was the plan. With 300 nodes a group has 68,000 blocks and always has a write in flight, so it would rarely match.
Instead the holder cuts its unsettled blocks into runs of up to 1,024, and sends the bounds and a sum of hashes. The receiver sums its own entries between
the bounds, and answers *all*, *none* or *unknown*. Only the last needs a list. *None* lets a holder count and defer a whole site's blocks without naming one.
The ranges are a trailing field of the existing request, so an old node's silence reads as *unknown*, and no version gate is needed.

## Measurements

`tools/blockfiles` made 15 million empty blocks on a sparse ext4 image with default features. Empty files cost as much index and as many names as full ones, and
real content would have taken 61 GB. The machine had a load of 35 to 190 from other work, so the wall times are pessimistic.

| | e1d72aa, 4.8 million | Now, 15 million |
| --- | --- | --- |
| Live heap of the index | 917 MiB | 373 MiB, 26 bytes a block |
| Start | 31 CPU s, cached | 32 CPU s. A real node served after 10.8 and 10.0 s, from a fresh mount with direct I/O on a virtual disk, with all cores |
| The same on four busy cores, block store alone, before the names were parsed with `hex.Decode` | | 19 s from a fresh mount; 7.4 and 16.6 s cached |
| `status` | 26 CPU s | 0.08 CPU s for the probe, and 0.2 s for the command |
| Comparison with two equal nodes | 1,170 batches of IDs | 3 CPU s a node, and no ID listed |

The node's resident memory was 1.4 GiB, or 96 bytes a block, because the collector lets the heap triple while `memory_limit` has room. Only a table outside
the Go heap would avoid that.

The migration of 2 million flat files on a serving node moved about 8,000 a second, through six `SIGKILL`s, and lost none. At that rate 7.5 million take 16 minutes.

**Found by this run.** Offers of last copies had no limit in time, and the other nodes neither queued nor refused the empty blocks. The first pass read every file and
never ended. A node of the previous release never refuses either. Each urgency now has its own 4 s in a pass.
