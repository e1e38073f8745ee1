# Lost writes, appends and memory in the mount

Times are from the loaded machine of page-cache.md.

## A loss that was reported to nobody

A failed commit was reported once, to whichever call came next. A child's close-on-exec is such a call, and the kernel discards its result, so the parent's `fsync` returned 0 (H30). The count of failures belonged to the file, so a descriptor whose append had committed got another one's error.

A draft now lists its writers, by descriptor and process. A loss stays with exactly those descriptors, and only a close by a writer or the opener commits. A failed `O_SYNC` write is no loss, since it was never accepted, so such a log continues after an outage.

## Appends

The kernel splits a write after 256 pages or buffers without marking the last part, and `fuse_write_flags` omits `RWF_APPEND`. Waiting for a next part cannot work with `O_SYNC`, where the kernel sends it only after the reply. The mount reads the length and flags from the caller's system call instead, and keeps the parts out of the draft until the last. The price is that a failed commit shows as a short count, followed by errors.

That added about 20 µs to a write of 30 µs, and about 10 µs with the `/proc` file kept open. Writes at the end of a replacement skip it, so a put pays nothing.

A reader on the writer's mount got an uncommitted append at an offset that another site's append then took. Hiding it would break reading one's own writes, so the read commits it.

## Memory

| Load | Resident memory |
| --- | --- |
| 500 descriptors that read 4 MiB each, 16 MiB of read-ahead apiece | 5 GiB |
| The same with a shared budget of 256 MiB | 980 MiB |
| With 128 MiB | 575 MiB |
| 500 descriptors that write 1.5 MiB each | 903 MiB at the peak |

Each reader gets a quarter of the unused budget, which needs no count of active streams. Upload buffers of 4 MiB were not counted at all. Under pressure a writer now does without one. 13,000 open transactions could take all write memory, so they stop at three quarters.

## Large in-place changes

Without `fallocate`, glibc wrote one byte to each 4 KiB. It is now one truncation, conditioned on the size so that it cannot cut another site's append. Smaller transactions for random writes were considered, but with the extent tree 4,096 patches a commit disturb nobody: beside 100,000 random writes (7.7 s), other commits had a p99 of 58 ms against 50 ms idle. An SQLite update of 22,000 rows in 180 MB took 17 s and left it at 50 ms. A first `quick_check` of that file in another site took 33 s, which has not been analysed.

## SQLite's WAL mode

SQLite commits the switch before it first maps the `-shm` file. Allowing that mapping on one mount at a time was designed and dropped. The mount would have to commit the log before each release of a lock on the other file, and discard the index after any lost write or lease; a mistake corrupts the database, and a second site could not use it anyway. The mount refuses the header write of the switch instead. That also refuses WAL under `locking_mode=EXCLUSIVE`, which it cannot tell apart.
