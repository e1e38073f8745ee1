# Reads returned the bytes from before a dropped write, and PostgreSQL lost committed rows

- **Found by** a model acting as tester, with PostgreSQL on a tablespace in the mount. After a crash of the worker or a cut of 14 s, a second connection sold 30 to 40 of 60 seats again, and recovery kept its bookings instead of the first ones.
- **Cause.** PostgreSQL evicts a page with a plain `pwrite` and syncs it at the next checkpoint. Only `fsync` consulted the loss of a write buffer. Reads returned the older page, which PostgreSQL changed and logged in full. A local file system keeps the pages of a failed write-back readable, or crashes with the database.
- **Fix.** Package `lostranges` records the range of each write in place before the reply, in a mapped file beside the control socket, and frees the record at the commit. With write-behind that is the commit of the batch. A record that is dropped, or that a new worker or the next mount of the path finds, makes reads of the range fail with `EIO`. So do `SEEK_END` and `fstat` if the range lies beyond the size, because a database would allocate those pages again.
- **What ends a loss.** An overwrite or truncation through the mount ends it for all. An `fsync` that reports it ends it for later descriptors. Two refinements keep that from reopening the hole:
  - The writer's application is taken to be the descendants of its parent. An `fsync` from outside, such as an operator's `sync`, ends the loss only for outsiders, and the application still gets its own `EIO`.
  - After the checkpointer's `EIO`, backends run until the postmaster has reaped it. So the other members stay refused while the reporting process is alive, for at most 10 s.
- **What is not recorded.** A synchronous write reports its own failure. Appends, and writes that only extend a file through a write-only descriptor, are logs, which nobody syncs and which must stay readable. A lock holder's dropped write refuses only its own descriptor: its unlock fails, and SQLite's next connection must read the header before it can roll the journal back, without any `fsync`. The same holds for a holder's descendants only if the lock is lost, which fences them.
- **What failed.** Handle IDs do not rise across a crash, so the first version exempted old descriptors in half of the runs. Commits of views and direct calls at first did not count as overwrites. Committing writes in place directly under write-behind was rejected, because `mkstemp` users such as rsync and git write in place.
- **Test.** `lost_ranges_test.go`.
- **Cost.** One read of `/proc` for each write buffer with writes in place, and a record for each range. Not measured. A program that neither syncs nor overwrites a lost range needs `sync FILE`.
- **Remains.** A commit with an unknown outcome still drops the buffer instead of finding the outcome. Views read the committed bytes. An overwrite by another mount does not end a loss. A buffer that an earlier release hands over has no records until its commit.

**The fault tests.** `TestKillOfMountsLosesNothing` then failed with `EIO` from a read of a file whose write in place the kill had dropped. That is the intended answer. Accepting `EIO` for reads
would have loosened every scenario, so the tests' application now calls `fsync` after its own failed write, as the manual says, and any `EIO` of a read still fails the test.

**A lock of an ancestor reopened it.** A model acting as tester let PostgreSQL's launcher hold an unrelated `flock` during a crash of the worker, and lost 40 of 60 bookings. The records were deleted because the lost lock fenced
the writer, but that fence ends when the launcher closes its descriptor. Such a record now names the writer's parent, or the writer if the parent is the holder, and refuses that process and its descendants
for as long as it runs, until one of them calls `fsync`. Others read the committed bytes as before, so the next holder can still recover. The ID lies in the padding of the record, which earlier releases ignore.
The test is `TestDroppedWriteOutlastsLockOfAncestor`. A writer that itself holds an unrelated lock still counts as a holder: SQLite's locks are in another file than its log.
