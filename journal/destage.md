# Destaging, compaction and garbage collection

## The problem

Small values are acknowledged once they are in the log, and occupy the executors until they are moved to blocks. The
move races with writers, any node may die at any step, and a heavily overwritten store must give its space back.

## No state, and a guard on content

| Guard on the swap | Why not, or why |
| --- | --- |
| One transaction per pack, conditioned on every key's revision | One overwritten key in 500 aborts the pack; under steady writes nearly all abort |
| Per-key revision, skipping the keys that changed | A file that is appended to more often than once per commit is never destaged, and is the one that needs it |
| **Per-range digest** | An append or a patch elsewhere leaves the range's swap valid |

The first two were rejected by reasoning, not measured. With digests, destaging, defragmentation and compaction are one
operation: write a pack under I1, then submit its swaps. Nothing is persisted in between, so there is no recovery code,
and two destagers cost only an unreferenced pack. `TestPowerLossAtEachStepOfMaintenance` cuts the power of all nodes at
every file operation and metadata call, and wipes a site plus a node afterwards.

Packs close at 1 MiB or 512 values rather than at the block limit of 4 MiB, since every commit in the cluster waits while
executors apply a pack's transaction. Eight are in flight per partition. Other sizes were not measured.

## Which values

Executors index inline keys by key, not by age. The destager therefore sweeps like a clock hand and takes the older half
of each page (seven eighths when over budget), which approximates oldest-first without another index.

Polling cannot protect a single file from the limit of 4 MiB inline: appends of 10 MB/s reach it in 0.4 s. The node that
accepts appends and patches counts them per key and destages that key itself, and a write that still hits the limit
waits for that and retries. A rewrite covers at most 64 extents, because any write into its range cancels it.

## Collection

Reference counts would put a cross-partition update into every overwrite. Marking needs only a scan at one timestamp
and the upload deadline in each block ID: a block that is unreferenced at a timestamp past its deadline can never be
referenced again. Comparing deadlines with the current time instead looks equivalent and deletes an upload that commits
during the scan; `TestH24CollectionUsesTheTimestampOfItsScan` fails under that change.

A scan reads every record, which would be a steady cost on the main benchmark. The collector first compares the sum of
block sizes with the usage counters, and scans only when the difference has grown by 10% of the live bytes.

A fixed compaction threshold bounds only the worst case: at 50% live, disk use could rest at 6 times the live bytes.
Taking the sparsest blocks until the total waste is 10% bounds the sum instead.

The first collector held every block ID in one table. It now takes one shard of the placement groups per TiB, which
bounds memory but repeats the scan for each shard. At petabytes, executors would have to produce the per-shard reference
sets themselves; that is not built.
