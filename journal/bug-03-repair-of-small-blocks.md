# Bug 3: repair did 175 blocks a second whatever their size

**Found by** `TestRandomFaults -seed 8117 -rounds 10`, with packs forced by `-settings` and `max_log_rate: 1`.

**Cause.** Eight workers each waited for one read from another site.

**Fix.** There are 64 workers. Their buffers together are limited to those of eight 4 MiB blocks, as before, and eight at a time write to the disk.

**Test.** `TestManyShortBlocksAreFetchedAtOnce` failed without the fix.

**What failed.** The first version let all 64 workers sync at once. In its one run of the seed, on a disk that other clusters shared,
block operations on eight nodes exceeded 5 s and commits stalled for 8 s. I did not separate the causes, and restored the bound on writes.

**The seed.** With the fix, five processors and the disks in memory, it passed: redundancy returned 8 and 11 s after the two corrupted sites were healed.
An earlier attempt, on a starved machine, failed before its first fault because a busy client's cache stayed empty. The final code was not run on a real disk.
