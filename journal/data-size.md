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

## The figures of docs/data-size.md at `71639a7`

### Measured

Nine nodes, each on its own virtual machine with 4 AMD EPYC cores and 16 GiB, with three partitions and the default
`memory_limit`. The machines are about 3 ms apart, with no further delay between sites. Keys have 31 bytes, in
directories of 100,000. Values have 64 bytes and are all destaged, so each record names one block range.

```sh
# settings: {inline_budget: 128MiB, disk_cache: 64MiB, storage: {destage_age: 10s}}
go run ./tools/datasize -config deployment/client-0.yaml -count 100000000 -writers 32 -destage-timeout 20m -requests 1
go run ./tools/datasize -config deployment/client-0.yaml -count 100000000 -first 100000000 -node NAME -requests 1500
tierstore fsck --config deployment/admin.yaml
```

A range covers three runs. Requests go one at a time, for random keys, to a node that holds two of the three partitions.

| Objects | 1 million | 10 million | 100 million | Growth |
| --- | --- | --- | --- | --- |
| Metadata per object and executor, bytes | 105 | 94 | 93 | Constant |
| Lookup p50, ms | 0.42-0.49 | 0.47-0.54 | 0.50-0.91 | Nearly constant |
| Lookup p99, ms | 5.9-7.4 | 3.5-3.8 | 4.8-6.1 | Constant |
| Lookup p50 after emptying the page cache, one run, ms | 1.4 | 0.6 | 1.0 | Constant |
| Page of 100 keys, p50, ms | 4.3-4.4 | 2.9-3.3 | 3.8-4.2 | Constant |
| Start after SIGKILL until ready, s | 1.0-1.3 | 1.2-1.4 | 1.0-1.4 | Constant |
| Copy of both partitions to a node that lost them, s | 1.8-2.2 | 10-15 | 79-160 | Linear |
| `fsck`, which makes the same pass over the records as the collector, s | 1.0-1.6 | 10-12 | 32, twice, with six partitions | Linear per partition |
| Highest resident memory of a node, GiB | 2.2 | 2.9 | 3.0 | Levels off below `memory_limit` |
| Load while destaging runs, objects/s | 33,000 | 39,000 | 36,000 | Constant |

A scan holds one snapshot of its partition, so overwritten records keep their disk space until it ends. During the load
one store briefly reached 1.8 times its usual size.

### Adding metadata nodes at 100 million objects

One node was added to each site while `tierstore bench` offered 2,000 operations/s. The three partitions split into six
in 4 min 18 s. All 660,000 operations succeeded, and the history had no violation.

That run's copies were not paced, and latency was outside the SLO: commit p99 337 ms and warm read p99 62 ms. A node now
sends about 30 MB/s of small records over all its copies, so expect a split and the copies in the table to take longer. They
have not been measured again at this size. Add metadata nodes outside peak hours, and keep
as much disk free on the existing ones as their `metadata` directory takes.

### Extrapolation to 4 billion objects and 2 PB

These figures are extrapolated, not measured. They assume 15 metadata nodes a site, of which 12 run two executors each,
and 12 partitions. Objects above 4 MiB add about 25 bytes for each further block.

| Quantity | Estimate | Basis |
| --- | --- | --- |
| Metadata in one site | 770 GB | 4 billion x 93 B, plus 500 million blocks x 25 B, twice |
| Metadata on one node | 64 GB | Two partitions of 32 GB |
| Restart | A few seconds | It reads 30 s of journal and replays about 10 s of log, whatever the size |
| Rebuilding a node's two partitions | 18-36 min | 30 MB/s from each of one or two sources, measured at 1 million objects |
| One pass over all records | 11-18 min | 0.3-0.5 million records/s for each partition, all at once |
| Lookup of a cold key | One or two disk reads | The records no longer fit in memory, as they did in the measurement |

The collector repeats the pass for each `collect_shard_mib` of live bytes per node; see storage and caching.
