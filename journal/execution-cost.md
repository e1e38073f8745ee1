# Execution cost

## Problem

Every replica executes every entry, so one expensive entry stops all sites (I10). Within the documented limits of 2ecec51:

| Request | Effect on others | Cause |
| --- | --- | --- |
| 400 range conditions on one object | 6.6 s stall; with 3,000 the partition did not return | Each condition applied every hint, and each hint copied the extent list |
| Random 4 KiB writes, `posix_fallocate` | 3-10 s stalls, nodes at 5 GiB | Each patch copied the list, and the history kept each copy |
| A sparse object of 65,536 extents | A third of puts failed | Each relayout copied the list, and the destager wrote the holes |
| 1,900 puts, each under 250 new directories | All puts failed | Markers counted toward no limit |

Checkpoints, lookups and pinned reads also encoded the whole list. 100,000 random writes into a sparse file need up to
200,000 extents, and the limit was 65,536.

## The extent list

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Keep the array, and batch a transaction's patches | One patch per transaction stays linear |
| Keep the list short by defragmenting | A sparse file's holes become data |
| A tree in memory only | A cold load, a checkpoint and a lookup stay linear |
| Index blocks in the block store | Moves would be O(1). But collection and compaction would follow indirections, folding races with writes, and 16,384 patches still need a tree |
| A copy-on-write B-tree with its pages in the executor's store | Chosen |

A record keeps its array up to 64 extents and 128 KiB inline. Above that it holds a summary and a root. A checkpoint
writes the new pages, deletes the unshared ones and frees both from memory, so Pebble's block cache is the only cache of
pages. Replicas may give one object different shapes, so no outcome depends on the shape. The number of extents does
decide outcomes, and released entries merged inline runs across the whole list, so they replay through the array code (H32).

Work is allocated bytes plus 1 KiB for each access to the store.

| Measurement | Result |
| --- | --- |
| 3,000 patches of one object, by the legacy rules | 1,097 MB of work |
| The same in a tree | within the test's bound of 79 MB |
| One cold write with its checkpoint and a read, after 1,000 and after 100,000 writes | 95 kB and 137 kB: one more level |
| 100,000 random writes through the mount, `fsync` every 4,000 | 0.3-0.5 s for each 4,000, first to last |
| 3,000 range conditions | commit in 82 ms; others' slowest put 54 ms |
| `posix_fallocate` of 128 MiB, emulated by glibc | 1.6 s; others' slowest commit 0.1 s |
| The sparse object, through its destaging | no failure; others' slowest put 90 ms |

The last four ran once, on nine nodes of a busy 32-core machine. Hints are now applied once per key, and the destager
absorbs only neighbors under 512 bytes in a large tree; those two gains were not measured apart from the tree's.

The small put has the same allocations before and after the tree (`BenchmarkApplyMix`: 1,727 allocations and 388 kB a
batch) and 0.6% more CPU samples in all. `Evaluate` alone rose from 13.3% to 15.8% of them. The commits just before it,
which added the prefix index, had raised the same benchmark from 346 kB and by about 13% of CPU. Across both, booking
traffic at 60,000/s went from 6,655-7,460 to 6,392-7,059 operations per CPU second.

Two thirds of the prefix index's time went to its first descent, presumably in cache misses. It now inserts 64 KiB of
keys at a time, or at a query, and allocates each tree at the size of the last. In three paired runs of that benchmark
on a busy machine, an operation took 16.0-16.2 µs of CPU against 16.6-17.4, and a batch 366 kB against 390. The two changes
were not measured apart. That is about 5 of the 13%; insertion is still 5% of the profile. Building the index only at a
query would remove it, but one prefix condition could then insert 30 s of keys (I10).

## Admission

`Transaction.GetCost` is static, because an execution budget would differ between a partition and its parts during a
split. One executor, best of five on a busy machine, before long markers got their extra weight:

| Transaction | Cost, Mi | Decode, ms | Receive, ms | Execute, ms |
| --- | --- | --- | --- | --- |
| 32,768 puts in new directories | 194 | 25 | 38 | 315 |
| 32,768 patches | 204 | 17 | 1 | 108 |
| 32,768 byte conditions with hints | 165 | 19 | 0 | 164 |
| 48 puts under 256 directories each | 230 | 1 | 4 | 212 |
| 2,048 attribute changes on 1,023 attributes | 55 | 3 | 0 | 55 |
| 2,048 deletions | 4 | 0.5 | 0.4 | 1.3 |

A unit is thus about a nanosecond. A limit of 32 Mi would keep every single stall inside the SLO, but would refuse the
documented 32,768 operations. So the limit is 256 Mi, and the queues in `internal/replica/coordinator_exclusive.go` make such transactions rare.

Three things escape a static cost, and each has its own bound:

- **The records that a transaction loads.** 128 deletions of cold 64 KiB objects take 14 times the work that their cost
  allows for. Above 1,024 keys a node samples the records, and refuses once it has seen 256 MiB.
- **Retained keys.** The change log keeps each key for 30 s. Paced by cost alone, 366 puts under 256 long directories
  took nodes to 1,038 MiB and p99 to 487 ms. Long keys now have a leaky bucket in each executor.
- **Dense ranges.** 128 reads of 128 KiB made of one-byte extents took 2.9 GiB, because reads were admitted by content.
  A request that exceeds an allowance of extents now waits for one of two slots.

[Configuration](../docs/configuration.md#execution-cost) has the results beside booking traffic.

## Large transactions beside small ones

One transaction of 32,768 puts in new directories delayed all commits by 0.36-0.51 s. It had five serial stages:

| Stage | Was | Now |
| --- | --- | --- |
| Decoding and splitting at the coordinator | On the connection's reader, ahead of other clients' lookups | On its own goroutine |
| Assembling its batch | 90-119 ms on the thread that cuts batches. Each directory repeated 60 bytes of voters | 22-36 ms, before it is queued. The entry has 7.9 MB instead of 9.6 |
| Copying and syncing | | Unchanged |
| Decoding and marking | Under the replica's lock, before relaying, and so once for each level of the tree | Without the lock, at all levels at once. Receipts still wait |
| Executing | 100-170 ms in each partition | In slices of about 0.5 ms. Only its admission, 17-37 ms, is atomic |

Those times are of one process on a busy machine. The changes were not measured apart on a cluster.

Slicing needed no new rule of ordering: a suspended task looks like one that awaits a verdict. Each phase is an `iter.Pull`
coroutine, because the work is nested: one condition can apply 32,768 hints. A resumable `Evaluate` would have to save that
state by hand, and a second thread would need locks around the journal. The applied timestamp still waits for the large
transaction, and so does a read of a key that was written after it.

Decoding every entry above 256 KiB without the lock failed the simulator's failover at the bandwidth limit: members had no lease
for 5.7% of the time instead of 1.9%. Such entries hold few operations, so the hand-offs cost more than they saved. The rule now counts ranges.

With no pacing beyond the occupancy, for 3 s each beside bookings on 32 cores, the slowest other commit took:

| Transaction | Applied | Slowest, ms |
| --- | --- | --- |
| 32,768 puts in new directories | 5 | 317 |
| 32,768 patches | 2 | 185 |
| A copy of 262,144 extents | 6 | 177 |
| 2,048 prefix conditions, 8 MiB | 5 | 133 |
| 32,768 byte conditions | 2 | 132 |
| 8,192 attribute changes | 2 | 65 |
| 12 puts under 250 directories each | 2 | 58 |

So pacing is still needed, and it now follows the lag of the stable timestamp instead of the transaction's own latency.
The 8 MiB of prefix conditions execute at once, so their 133 ms is the floor while a transaction is one entry. Fragments
across entries would remove it, but their staged state would have to be in checkpoints, copies and splits. That was not built.

With a tolerated lag of 75 ms and a factor of 250, copies of 262,144 extents came four times in 40 s and left a p99 of 105 ms.
With 60 ms and 300 they still came four times, and left 120 ms on a busier host; the prefix conditions left 123 ms. So the
debt now follows the estimated cost, with a factor of 250, and the lag only decides whether there is one.

Transactions of 900 puts are too cheap for that queue, and left 117 ms. All of their seconds above 100 ms were in the first
ten, before the key budget slowed them. A burst of 5 s of that budget instead of 30 s gave 61 ms, and 454 transactions
instead of 497. Only bulk writes get the shorter burst, so one of them cannot block other callers' long keys.

With both changes, `cost 40 prefix|put-900|copy-2$` on `e2d0bee` and a quiet host of 32 vCPUs left p99s of 52, 57 and 59 ms, with
2, 458 and 3 transactions applied. The bookings met the SLO with a commit p99 of 56 ms, and the largest node had 854 MiB. It is one run.

Variations at ten times the size found four more faults:

- Sustained transactions of 900 puts with keys of 250 bytes took nodes to 1,090 MiB. The rate of execution does not bound the
  memory of such keys, so bulk writes of them now spend the budget of long keys.
- A mount's commit of 4,096 scattered writes cost just more than the 24 Mi from which the pacing rejected, and a writer got `EBUSY`.
  The threshold is now 48 Mi.
- A router took one paced transaction for congestion, and refused every caller's values of 32 KiB or more.
- An S3 delete listed the subtree of each ancestor. 500 keys of depth 250 took over 60 s, and take 28 s with bisection.

## Wrong guesses

- The search first reported at most 2.5 units of work per cost. Its checkpoint did nothing for a state above the history's
  limit, so it measured transactions on absent keys. A hand calculation of one shape exposed that. The test now
  requires the checkpoint and the outcome.
- Making every `Pin` lazy removed the linear cost of a read after a write, but a pinned reader then expired with the
  history instead of with its blocks. Laziness is now an option, for S3 and for a descriptor whose file changes.

## Still linear

- Opening or moving an object takes time in proportion to its extents, on the node and in the log.
- A checkpoint lists each page of a deleted tree.
- Counting allocations and store accesses misses a loop that does neither.

The results beside booking traffic are now in [measurements](measurements.md#expensive-transactions-configurationmd).
