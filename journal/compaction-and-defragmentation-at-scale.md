# Collection, compaction and defragmentation that keep up

## Collection

**Problem.** Computed for e1d72aa at 4 billion objects: three shards with two scans each, 8 to 14 hours a cycle, and at most a million extents moved for each partition and
round, which is about 1% of the values written meanwhile.

- **One shard.** An owner's table took about 200 bytes a block, and shards followed bytes. An entry now has 32 bytes and no pointer, and the nodes' block counts decide the shards.
- **Batches.** A compaction scan used to give up the blocks beyond its million extents. It now pauses, moves them, and goes on.
- **A limit in time.** Without any limit, deleting half of 2 PB would compact for 11 days, and no sweep would free a byte meanwhile. A round may move what
  `compact_mib_per_second` allows in six times its marking. The idle time overlaps that.
- **Rejected.** Reference counts that executors maintain: they need no scan, but change the log's execution rules, and an error deletes data.

By extrapolation, a cycle at the target takes 6 hours and can move 8.7 TB, while 5.2 TB are written. `TestOneRoundCoversTheTargetAndMayMoveAllThatIsWrittenMeanwhile` has the arithmetic.

`tierstore bench workloads/overwrites.yaml --memory-limit 1GiB --duration 24m` ran nine nodes' share of the peak, 1,200 overwrites a second of 586 MiB of destaged values, with data in tmpfs.
All 1,728,000 writes succeeded, and the checker found no violation. From the fourth minute on, the block files of all nodes rose and fell between 4.2 and 5.9 GB about every 100 s,
with no trend. Three copies of the live bytes are 1.84 GB, so at this rate of overwrites the garbage of two cycles outweighs them. The commit p99 was 187 ms, which misses the SLO,
on four cores that other tests shared. An earlier run had the same range for 16 minutes. Neither lasted 30 minutes, and neither is large enough to reach the old limits.

## Random writes

**Problem.** `fio --rw=randwrite --bs=4k --size=8g` got `EFBIG` after 561 MiB, at 262,144 extents. A refusal ran one round of defragmentation, which removed about 450 extents
of the 8,192 that the commit needed, and the client retried once.

| Option | Result |
| --- | --- |
| Raise the limit | A rename carries all extents in one transaction of 8 MiB, which is what sets it |
| A new flag in the reply | Old clients would still fail |
| **Answer `StatusBusy` while extents are being merged** | Chosen. Every client retries it until its timeout |

Rounds now follow each other without a writer, and start 65,536 extents below the limit. They used to merge runs of 64 extents of up to four times the mean length, which fills
nearly every hole. They now take the least length that removes a quarter of a span's extents: under 6 KB for each removed extent instead of about 30 KB, at a mean gap of 60 KB.

On nine local nodes with data in tmpfs, on a machine with a load of 40 to 80, that `fio` ran for 254 s and 369,000 writes without an error: 7,400 writes a second
up to the limit, and then 600 to 1,200. Reading a pack's sources eight at a time gave 1,000 to 1,400. The whole 8 GiB was not run: it takes half an hour and over 60 GB of copies.
A commit of 4,096 writes waited up to 6 s, so a client must send fewer at a time to a much larger file.

**Wrong guess.** The same least-length rule for small objects left a patched 4 MiB file with over 96 extents. Objects below the limit keep the old 64 KiB.
