# Full disks

Only blocks checked the free space. Small puts then filled every disk through the log and the stores: reads and deletes
failed, nodes panicked at start, and Pebble logged 3,400 lines a second.

## When to refuse

A delete needs the log, a checkpoint and a compaction before it frees anything, so writes must stop while a reserve is free.

| Option | Result |
| --- | --- |
| Refuse when any metadata disk is full | One node would stop all writes, against promise 3 |
| Refuse as overload while the free space is less than the log | By estimate each checkpoint halves the space left, so callers would retry for over a minute before they learn the cause |
| Refuse when fewer than five voters, or three executors of a partition, have space | Chosen. Unflushed log bytes count against the second half of the reserve |

The first refusal can therefore end by itself, when the log is truncated. On disks of 400 MB a fill with 32 KiB files was
refused at 3,883 files, and for good at 5,742.

An unlink on the mount is a move, which doubles an inline value for about 20 s. Moves may use half of the reserve, and
after that the mount deletes the file outright. Compaction of packs gets the same half.

## Pebble 2.1.7

A test fails each write of a store in turn. The first design let `Fatalf` return, and failed every later write. It met, in order:

1. A panic when the sync of a directory fails, in `Open` and in a flush.
2. A nil dereference when finishing a blob file fails.
3. An `Open` that never returns, because it repeats a flush whose manifest cannot be written.

So Pebble now sees no failed write. `fencedFS` ignores all changes from the first failure on, and the store reports the
error and is reopened. Reopening interrupts reads, so a table is refused earlier, while 1/32 of the reserve is left for the
log, at a point where Pebble can retry. Pebble kept the unfinished blob file of such a flush, which took the rest of the disk.

Pebble compacts only after further writes, so deleted values stayed on the disk. A store on a full disk now compacts by
itself, and rewrites blob files at 2% garbage instead of 50%.

## Runs

Nine nodes, each on 400 MB of ext4, filled through a mount, killed and restarted. One run each, on a busy machine. Every
refusal was `ENOSPC`, and every unlink succeeded.

| Content | Deleted | Writes returned after the last unlink |
| --- | --- | --- |
| Inline values of 32 KiB | Every second one | Within 5 s |
| Packed values of 32 KiB | Every second one | 125 s: a compaction, then a collection |
| Objects of 1 MiB, just written | All | 336 s: their upload deadline, then the grace period |

## Another program fills the disk

The first design allocated an eighth of the reserve to a file, and deleted it when less than that was free. At first it did so
at once, and the other program took that space too: 1,137 of 1,146 unlinks failed. It then waited until the free space had
stopped falling, and all 2,308 unlinks of the next run were acknowledged.

That run still did not recover. About 50 MB per node awaited a checkpoint, the file had 22 MB, and so the deletes stayed in
the log.

| Option | Result |
| --- | --- |
| A file as large as the log's limit | Up to 1 GiB per node, in every development cluster too. Not built |
| A file that follows the log and the stores, and counts as used | Metadata would fill the half of the reserve that the compaction of packs needs. Not built |
| The same in chunks that count as free, below every writer of the node (`diskio.ReserveFS`) | Chosen. No threshold changes, and the guess about when the other program has stopped is gone |

A write that gets `ENOSPC` deletes one chunk, 1/64 of the reserve, and is repeated. It first allocates half of the chunk to its own
file. Otherwise a program that keeps filling would get the rest, and each append to the log would cost a chunk. Such a program
still gets a chunk for each new table, and all that deletes free, so it has to be stopped.

`TestDeletesBringWritesBackAfterAnotherProgramFillsTheDisks` repeats the failed run on disks of 192 MiB, and the filler stays.

## Adding nodes when inline values fill the disks

The operations tester (a model) saw that added nodes brought no writes back. Nine nodes on 200 MB each were filled with values of 32,000 bytes, and
a storage node then started in each site. With `destage_age: 20s`, writes returned after 24 s, in one run. The values leave the voters' disks
only by destaging, so the default makes that wait 10 minutes or more. Destaging at once on a full disk was not built: without added
nodes its blocks would take the space that deletes have just freed.
