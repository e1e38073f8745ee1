# Disks that run out of inodes stop the cluster

**Found by** a model acting as tester, with uploads of 66 KiB to ext4 that had one inode for each MiB. With 5% of the bytes used, every executor failed its checkpoint, and
reads and deletes failed in all sites, also after a restart.

**Cause.** Fullness counted only bytes, so blocks took the last inode.

**Fix.** `diskio.Space` has a reserve of inodes as it has one of bytes, and its fullness is the worse of the two. Blocks, the disk cache, the admission of writes and `status` all use it.

**Cost.** A second `statfs` for each block that is stored. Another program can still take the reserve of inodes; the files in `reserve/` then give back a few.

**Test.** `TestFullnessFollowsTheReserveOfInodes`, on a tmpfs with 400 inodes.
