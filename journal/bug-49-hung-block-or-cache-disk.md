# Bug 49: reads waited for one hung disk

**Found by** the storage testers (models), with `hung_cache_disk_blocks_reads` and `check_passes_with_hung_storage_disk`. That `fsck` hangs was a lead.

**Cause.** Nothing timed an operation on a block or cache file while it ran. The cache counted a slow read only after it returned.
The node answered pings, so it stayed a home and a first replica, and it confirmed copies from its index. Reads by repair, and
reads beyond the hedge budget, waited 5 s each. Only metadata nodes noticed a hung disk at all.

**Fix.**

- A cache read is a miss after 500 ms, and the cache is bypassed until that read returns.
- A block read of 2 s, or a write of 5 s, makes the disk *stalled*. The node refuses pings and checks, so every path that
  avoids a silent node avoids it. Such nodes remain the last resort, so reads wait if all disks stall.
- `status` and `/readyz` fail. Each status reads a sample of blocks from the device, so an idle node notices too.
- The heartbeats of a stalled storage node are ignored unless the receiver's own disk is slow. The node goes out, and its blocks are rebuilt.
- A stall ends a running `fsck` with an error, and the next one lists the node as unreachable.
- Descriptors are closed outside the mutex that a connection's reader takes.

**Tests.** `TestHungCacheDiskFailsNoRead`, `TestReadsAvoidAHungBlockDiskUntilItResumes`, `TestStatusAndCheckNoticeAHungDisk` and
`TestBlocksOfAStorageNodeWithAHungDiskAreRebuilt` failed without the fix. `TestReadsWaitWhileAllDisksAreStalled` checks the slack.
The first version of the cache's test passed without the fix, because a neighbor gives up on the home after 10 s. It now reads on the home.

**Cost.** A timer for each disk operation, a goroutine for each cache read that misses the page cache, and a field in the heartbeat.

**Rejected by reasoning.** Hedging without a budget would double the load of an overloaded tier. Failing reads at the stalled node would fail all reads when all disks stall.
