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

The first collector held every block ID in one table on one voter. The second took one shard of the placement groups per
TiB, which bounded memory but sent every record to that voter once per shard.

## Collection and fsck on every node

| Option | Why not, or why |
| --- | --- |
| Executors push marks to all targets of a block, and each node sweeps its own disk | Safe only if all agree on the map; a misplaced copy gets no marks and cannot be judged; fsck needs a second protocol |
| Nodes ask the executors about their blocks | An executor must hold its partition's whole reference set |
| **References and lists of copies both go to one owner per block** | The coordinator sends the list of owners, so maps may differ. One table answers both "is it garbage" and "is it redundant" |

Only the last was built. The owner is the block's rendezvous node in one site, so a holder talks only to nodes that it
already reconciles with. The dangerous case is an owner that gets copies but misses references: all its blocks look like
garbage. Deliveries are never retried, a failed one excludes the owner from the round, and a restart drops the round.
`TestOwnerThatMissedReferencesDeletesNothing` loses live blocks when the exclusion is removed.

What still grows with the cluster: the coordinator sends each node up to five small messages per round, and a marker sends
at most one message per node for each 65,536 blocks. The garbage estimate samples 48 nodes. The scan still decodes whole
records, inline bytes included. `fsck` of 5 million objects in 3 partitions took 8.2 s on 18 processes and 8 vCPUs, and
raised the peak memory of two markers by 38 MiB and of the other nodes by at most 1.

A random fault test found a block that nobody could repair or would soon collect: the only copy of an unacknowledged
upload, then damaged. It kept `status` from reporting full redundancy. Ignoring copies that no other node has would also
hide a real loss, so the node runs a round, and the owner deletes the block only if nothing refers to it.

## The budget was not a budget

The destager scanned the store's index of inline keys, which lacked everything since the last checkpoint. The limit at which
writers are refused had been set 128 MiB above each partition's share to make room for that. The in-memory metadata
service of the first tests had no such delay, so they passed. `BenchmarkDirtyData`, real processes, 8 vCPUs, 16 MiB/s
against a budget of 32 MiB, alternating:

| | Peak inline MiB | Rejected writes |
| --- | --- | --- |
| Before | 134, 140 | 0 |
| The scan merges the write buffer, and the watermarks fall by half a second of inflow | 22.7, 22.2 | 0 |
| The same with `disable_destage` and the margin at 32 MiB | 129 | 16,306 of 24,576 |

The two changes were not measured apart. The margin stays at 32 MiB because replacing a dead destager takes one to two
seconds, and the main benchmark should not reject writes then.

## Spreading compaction

An hour of booking traffic had bursts of slow commits every 90 s, the period of a collection round. Spreading each round's
compaction over the 60 s grace period, instead of 32 MiB/s per partition, was tried for 8 minutes on four 8-vCPU machines at
3,000 operations/s. Seconds with a commit p99 over 100 ms: 10 and 2 without it, 11 and 8 with it. It was dropped, wrongly:
see background-work.md.
