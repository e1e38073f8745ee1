# The apply path

## The problem

Six executors apply every write. At 40,000 operations per CPU second and one put in 13.5 operations, a put may cost
340 µs in the whole cluster if reads are free, and about 150 µs if they are not. Nine logs share that budget. The first
profiles gave Pebble's Get 10% of the cluster's CPU and compaction 7%.

`go test ./internal/metadata -run NONE -bench 'Apply|Lookup' -benchtime 30000x` runs one executor of each of three
partitions on real Pebble, in simulated time. It reports the CPU of the whole process, so flushes, compactions and
garbage collection are included, and so is the benchmark's own encoding and decoding (about 2.5 µs of a put). All figures
are from 4-core AMD EPYC VMs unless stated.

## Roofline for one executor and a 1 KiB put

An estimate, with 0.2 µs for a cache miss on these VMs:

| Part | µs |
| --- | --- |
| About eight cache misses: entry, old record, deduplication, journal | 1.6 |
| Evaluation and encoding | 0.4 |
| Half of the puts survive until a checkpoint: two copies and one write of 1 KiB to the page cache | 1.5 |
| Sum | 3.5 |

## Result

Three alternating runs, in µs of CPU. Old is commit 653bae1.

| | Old | New |
| --- | --- | --- |
| Put of 1 KiB, Zipf over 100,000 keys | 63.5, 55.3, 53.4 | 15.1, 14.5, 13.7 |
| Booking: a condition, a put of 2 KiB and a create of 1 KiB | 245, 217, 225 | 54, 53, 67 |
| Seat: a byte condition, a patch of one 16 KiB object and a create | 78, 77, 66 | 40, 37, 41 |
| Lookup of a warm key, with drawing the key | 1.27, 1.46, 1.27 | 0.40, 0.41, 0.44 |
| Live heap in the put run, MiB | 505 | 204 |

A put costs about 12 µs, which misses "a few" and is 3.5 times the roofline. Its profile: execution 3.3, garbage
collection 3.1, building the checkpoint 2.4, flush 1.9, compaction 1.8. The remaining cost is memory traffic: a value is
copied for the cache, into Pebble's batch, into a table block, into the write buffer and into the page cache. In a real
cluster at 30,000 operations/s, execution takes 14 µs instead of 3.3, because a process wakes for one or two
transactions with cold processor caches.

## Each change by itself

Each row adds one change to the row above. The first two rows are single runs, and the others give the median of three.
The last two rows were run on another VM, for 30,000 batches, with the production cache size of 256 MiB instead of 64.

| Change | Put | Booking |
| --- | --- | --- |
| Old | 47.7 | 199 |
| One write-back table, a journal without pointers, deduplication by deadline | 37.9 | 183 |
| A record and its extent in one allocation; 40,000 batches instead of 30,000 from here on | 29.6 | 167 |
| Table files written 256 KiB at a time instead of 4 KiB | 24.9 | 120 |
| Level 0 compacts at 12 checkpoints instead of 4, with files of 16 MiB | 16.8 | 90 |
| Blocks of 16 KiB instead of 4 | 15.4 | 80 |
| Values of 512 bytes or more in blob files | 14.6 | 70 |
| Short keys inside the entry; the larger cache (no gain) | 15.3 | 73 |
| A Bloom filter of the stored keys (seat: 47.6 to 39.7) | 14.5 | 54 |

- **The table** replaced an overlay, a B-tree and a cache. The old checkpoint dropped every key that it wrote from the
  cache, so a hot key was read from Pebble again and again. The lookup fell from 1.8 to 0.6 µs with this change alone.
  The B-tree for listings is now filled by the first listing that needs it, which costs that listing about 1 µs for each
  key written since the last one, up to ten seconds of writes.
- **A checkpoint is one sorted batch** every 5 s, larger than the 256 KiB memtable, so Pebble flushes it without a
  skiplist and an idle executor holds no 64 MiB arena.
- **Deduplication** is bucketed by the second of the deadline, and expires by dropping a bucket.
- **The filter** is built only once reads of absent keys have cost as much as the scan, so a restart stays constant in
  the number of objects. It is not built above about 38 million keys per partition at the default memory limit.

On real processes (`peer-mix.yaml` at 30,000 operations/s, nine nodes and the generator on one 8-core VM, which is
close to saturation), three alternating runs:

| | Operations per cluster CPU second | Failed | Warm read p99, ms | Commit p99, ms |
| --- | --- | --- | --- | --- |
| Before the table | 6,486, 5,712, 6,040 | 17,082, 35,620, 28,231 | 176, 188, 197 | 336, 464, 385 |
| The table, and small batches without a goroutine | 7,081, 6,702, 6,568 | 18,410, 782, 8,916 | 113, 109, 119 | 263, 238, 249 |
| Pebble's settings, staggered checkpoints that yield, prefetch; with others' commits in between | 7,344, 7,328, 7,111 | 0 | 30, 15, 81 | 100, 76, 164 |
| Blob files, while being profiled | 7,099, 7,321, 7,118 | 0 | 29, 51, 21 | 110, 125, 90 |
| A checkpoint every 20 s (not kept) | 7,169, 7,043, 7,169 | 0 | 91, 15, 28 | 186, 83, 110 |

The executors, Pebble included, were then 14% of the cluster's CPU. Running small batches inline, staggering, prefetching
and not sending verdicts to a parent directory's partition were not measured one at a time. Prefetching is there for
disks that are slower than the page cache, where execution would read one record after another; that was not measured.

An idle cluster of nine nodes takes 486 MiB when new and 695 MiB after a restart with 100,000 objects. It does not
shrink by itself: 40 s after a run of `peer-mix.yaml` it still held 4.7 GiB of caches and uncollected garbage.

## Wrong guesses

- The table alone was expected to give most of the gain, and gave 20%. A third of the remaining time was `write(2)`:
  Pebble makes one call for every 4 KiB, and these VMs are slow to touch a new page.
- `O_DIRECT` for table files, to avoid those pages, was slower (put 27.9 against 26.7, booking 158 against 136),
  because every later read went to the disk.
- A longer checkpoint interval writes fewer hot keys, and gained nothing on real processes.
- Blob files gain in the benchmark and nothing measurable on `peer-mix.yaml`. They stay for larger values and larger
  stores. Pebble does not raise its corruption event for a damaged blob, so the store classifies every error itself.

## Many small mutations

`-bench ApplyMix -benchtime 10000x` has the writes of `metadata-mix.yaml`: 64-byte values over 400,000 keys, and creates. Almost
every key is written once between checkpoints, so nothing is saved by overwriting. On a noisy 8-vCPU machine, alternating runs of
one build ranged from 8.9 to 13.4 µs and showed nothing. The three builds were then run at the same time on two vCPUs each, four times,
with `GOGC=200`.

| Change | µs of CPU for each mutation |
| --- | --- |
| Before | 15.2, 14.7, 13.6, 14.3 |
| A checkpoint is encoded in the order of the writes instead of the keys, and reaches Pebble sorted; decoding a record allocates once | 14.0, 13.1, 12.8, 13.6 |
| Also: the history is kept in chunks, and a new record shares an allocation with its extent | 14.3, 12.2, 11.4, 12.4 |

That is 13% less, and was not measured on a cluster. Before the last row the profile was: execution 29%, checkpoints 20%, garbage
collection 16%, Pebble's flushes and compactions 11%, and most of the rest the benchmark's own encoding. Each part is mostly cache
misses. Keeping cached records encoded would cut the second and third, but would make every lookup decode and allocate; it was not built.
