# The move records of removed directories accumulated

**Found by** a model acting as tester, which counted the internal keys after each way of removing a renamed directory. `rmdir` and direct calls delete its move record.
A batch and `tierstore rm -r` leave it to the mounts' cleanup.

**Cause.** That cleanup checked 128 records an hour, so a workload that left more of them grew without a bound. It also committed each delete by itself, which took up to
6 s in the loop that has to hold open unlinked files every 5 s.

**Fix.** A page is deleted in one transaction, and wraps around the end of the records. While a quarter of a page or more are orphans, the next page follows after 5 s.
One mount thus deletes up to 90,000 an hour, and the orphans stay in proportion to the live records.

**Cost.** Up to 128 lookups and one commit every 5 s, while there are orphans. A cluster without a writable mount still deletes none.

**Test.** `TestCleanupDeletesAllOrphanedDirectoryMoves`.
