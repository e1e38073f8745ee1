# 100 million objects

docs/data-size.md has the figures. Loading, lookups, listings, restarts and copies ran on commit fc2627f, before the key
filter. The split and the last `fsck` ran on a8c74f7, on the same data. The smaller sizes were loaded with 16 writers.

## What the size exposed

| Symptom | Cause | Fix |
| --- | --- | --- |
| `fsck` failed after exactly 30 s at 100 million, and passed at 10 million | Its 24-hour timeout does not fit a frame, so the handler got the default | A call without a deadline gets none |
| Collection passes failed during the load | Each page of a scan needed the roster lease, and a pass lasts minutes | Only the first page needs it |
| 1.4-1.6 GB of live heap, about half as much again as budgeted | The history did not count the entries that it pins, and a destaged record kept two spare extents | Both corrected; the heap was not measured again |

Two more were found by reasoning before they could occur, and are in slot-moves.md: a copy that needed the log from its
start, and a part that recounted its records.

## Evictions during the load

About 20 roster members were evicted and rejoined during the 42-minute load. Its logs gave no reasons. The attempts to reproduce
it used the same settings and 32 writers, on nine machines with 2 vCPUs, one run each. `GOMEMLIMIT=1300MiB` stands in for the
larger heap of the full load: it brings the live heap to three quarters of the collector's limit within a minute. The full load
had about half, so this shows a mechanism that fits, and does not prove that it was the only one.

| Build and conditions | Time, objects | Elections, evictions | Longest hold of the replica's lock | Silences over 300 ms, longest |
| --- | --- | --- | --- | --- |
| fc2627f | 5 min, 7 million | 0, 0 | | |
| The same, every disk capped at 25 MiB/s | 2 min, 2 million | 0, 0 | | |
| fc2627f, small heap | 2 min, 2 million | 2, 1 | | |
| 211840c, small heap | 3 min, 3 million | 2, 0 | 288 ms | |
| The record cache shrinks, and a cheaper checkpoint | 6.5 min, 9 million | 1, 1 | 222 ms | |
| Also: one destager in each site | 2.5 min, 4 million | 0, 0 | 196 ms | 66, 524 ms |
| Also: heartbeats overtake other events at the lock | 2.5 min, 4 million | 0, 0 | 154 ms | 3, 369 ms |

Three things combined:

1. Near the memory limit Go's collector takes its marking from the goroutines that allocate. Decoding a batch under the replica's
   lock then took 100 to 300 ms. The record cache, which is most of the marking, now shrinks while that happens. The busiest node
   spent 10% of its CPU on collection instead of 32%, and the load rose from 20,000 to 26,000 objects/s.
2. One node led a stream and the control group and ran two of the three destagers, because a partition's list of executors
   has two for each site and was indexed as if it had one.
3. No single hold reached the 500 ms timeout, but a heartbeat waited behind several. The saturated node lost its leaderships,
   or reported an idle peer as silent, and that peer was evicted.

Pebble's write stalls, checkpoints and a slow disk were the first guesses. None holds the replica's lock, and the capped disks only
slowed the load. Batches are still decoded under the lock. A release is built without cgo, so Pebble's block cache is in Go's heap,
although the collector's limit leaves room for it outside; using that room was not tried.

## Not fixed or not explained

- The split's 36 copies ran at full speed, and commit p99 was 337 ms meanwhile. Copies are now paced (catch-up.md), but the
  split was not repeated at this size.
- A copy has one page of 2 MiB in flight, so 40 ms between sites caps a copy from another site at 50 MB/s.
- `fsck` at 100 million was not timed with three partitions, because it failed until the fix. The pass took 3.3 µs per
  record at 10 million and 1.9 µs at 100 million, in each partition; the difference was not investigated.
- The collector itself was not timed, only `fsck`, which shares its scan.
- After the split, the object count and `fsck` agreed with the load. The loaded objects were not read again, because
  the tool on the machines was built for an earlier client protocol.
