# Write-behind

Each create, unlink and rename on the mount waited for the WAN, so `tar` wrote 11 files a second. Parallel directory operations and group commit do not help a program that offers one
operation at a time. The only way out is to acknowledge later, which is why this is an option. The code is in `mount/writebehind`.

## Where the overlay lives

| Option | Verdict |
| --- | --- |
| A view that commits by itself | A view is a second `Tree`, without locks, passes or descriptors that follow renames. All of those would be built again |
| Special cases in `volume` | Every call would get a second path |
| **Under the client interface** | Chosen. The mount sends its usual transactions, and `object.Evaluate`, which the executors use, applies them to the overlay |

The default mode pays a nil check in each read and commit. Three places in `volume` know of the option: an unlink, the rename of a directory and the barrier of a rewrite.

## Versions

A queued change needs a version at once. It gets one more than any that the mount has seen, which is below that of its commit, because a microsecond of log time has 4,096 positions.

The first design kept showing that version after the commit. That needs translation in readers, views, direct calls and the handover. Instead the version rises at the commit, which looks
like a `chmod`, and the batch pins what must not change: the FileID, the generation and the times of files. Two things remain:

- A rewrite may have truncated a provisional version. It recognizes that content by its size and mtime, as it does after a move.
- A batch has one wall time, which becomes the ctime, and a reservation raises its directory's. `tar` takes either for a concurrent change. The overlay keeps showing its own times.

## A batch

A batch has one condition for each key, on its state before the batch, and replays the mutations. Those that a later delete supersedes are dropped, or a put would bring a removed directory back.
A chain record makes the batch idempotent, so an unknown outcome needs no cancellation, and an empty batch fences a crashed worker's.

A condition on a prefix cannot be kept, because the mount's own earlier batches break it. The sender lists the prefix again, and requires that the batch changes every key that it finds.

Only files of up to 1 MiB are queued with their content. A larger one takes a round trip for its upload anyway, and an upload would expire during an outage.

## Other writers

A failed condition drops the whole queue, so plain use by two mounts must not cause one.

| Option | Verdict |
| --- | --- |
| No reservations | Two jobs that start with `mkdir -p` of one path lose a queue |
| Reserve a directory for every change, as first planned | `rm -r` of 100 directories pays 100 round trips, and the mounts' writes to existing files do not look at it anyway |
| Renew reservations, and let a waiter ask for a release | A second protocol of inquiries, which mounts without the option would have to speak |
| After a conflict, replay the transactions one by one | Minutes for a full queue |
| **Reserve for new names and rewrites, for at most 3 s** | Chosen. After a release a busy holder pauses, and stops reserving a directory that another mount has used meanwhile |

After a conflict, an append retries with a condition on the file's identity. So does a patch, a deletion or a change of attributes, but only for 2 s and not after a rewrite. An unlink of a closed file is a plain delete, which the nodes keep for other mounts' descriptors.

## Losses

An `fsync` of any directory acknowledges everything, so a drop must fail every directory above its changes, and not only their parents. The IDs that a batch would affect are written to the
supervisor's memory before the call returns. After a crash they all count as lost, even if the batch in flight applied.

## What the tests found

| Found by | Mistake |
| --- | --- |
| The differential test | A name that was added and removed in one batch left its directory's mtime unchanged for other sites |
| The same | A directory that was changed and removed in one batch kept its old mode for its descriptors. Such a removal now starts a new batch |
| The same | The entries of a moved directory changed its mtime |
| A tester (a model) | The release of one mount's reservations dropped the queue of another that removed those directories after an `fsync` |
| The same | An unrelated process took the one report of a loss, and the job then wrote its marker of completion. Callers cannot be told apart across a shell's children, so the report is now tracked for each directory |
| The same | Deletions and patches were conditioned on the identity alone, at any age. A mount that resumed after 15 s erased what another had synced meanwhile |
| The same | After that fix, an append could still follow the rewrite, and the next batch then saw no conflict |
| The same | Each unlock failed until an `fsync` had reported a loss, and SQLite never reached its `fsync` |
| `TestMountsWithWriteBehindShareDirectoryAndLog`, in about 2% of its runs | A rewrite that waited for a reservation left the wait when the holder rewrote the file again. It was then ordered first, and committed only its time and its next write in place, neither of which waited. That dropped the holder's next rewrite. A direct commit to a contended file now waits too, unless it appends |
| Reading | The absence of a name was read before the reservation was acquired, so a create of another mount fitted in between |
| Reading | On full disks the put of the chain record would have dropped every batch of deletes |
| Reading | The sources of renames counted as nothing, although a node copies their inline bytes into the transaction |

## Speed

`scripts/everyday-tools.sh` with the option, on 32 quiet cores with 20-40 ms between the sites, for 2,000 files and with the final `sync`. The runs are of the first version, whose admission
handed each request to another goroutine. Without the option, `tar` and `rm -r` of such a tree had taken 188 s and 88 s.

| Case | Seconds in each run | Requests of the kernel | Batches |
| --- | --- | --- | --- |
| `tar -x` | 3.05, 3.24, 3.42, 3.50, 3.97, 4.59 | 26,200 | 88-113 |
| `cp -r` | 2.77, 2.98, 3.40 | 18,900 | 69-78 |
| `rm -r` | 2.60, 3.06, 3.29 | About 7,800 | |

The target was 3 s. No commit was direct, so `tar` and `cp` wait for FUSE, at about 140 µs a request. `rm -r` has a third of the requests. By reading, and not measured, the listing
for each `rmdir` waits until the batch in flight is stable. An older snapshot would not wait, but would turn an `ENOTEMPTY` into a drop.

## `stat` of a directory that is being written

`npm install` and `venv` took over four times as long as on a local disk. Under `strace`, 663 of npm's `statx` calls took 20 ms each: the times of a directory wait for the batch in flight.
While a pending change has set both times, the mount shows those whatever the store answers, so it no longer asks. On 10 cores of a busy machine, alternating:

| Case | Before | After | Local disk |
| --- | --- | --- | --- |
| `npm install` | 16.9 s | 8.8, 9.1 s | 3.5-4.0 s |
| `venv` | 19.7 s | 15.5, 16.2 s | 3.4-3.8 s |

What remains of `venv` is 120,000 requests of the kernel, most of them lookups of deep paths, and 3.3 s in which 77 directories are reserved again for their `__pycache__`.

In one run on those 10 cores before that change, `rsync -a` took 3.7 s and `git clone` 1.9 s.
