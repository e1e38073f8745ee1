# A lower file of an overlay gave ESTALE for ever

- **Found by** a model acting as tester. With a reader open, a copy-up or a second read failed, and so did every later call on that file.
- **Cause.** The mount gave the second reader another inode. overlayfs keeps the entry that it has looked up, and turns a failed revalidation of it into `ESTALE` without looking it up again.
- **Fix.** overlayfs reads the attribute `overlay.metacopy` at its lookup of each regular file. The name then keeps its inode, as under a bind mount.
- **Rejected by reasoning.** The `lowerdir` in the mount table may be relative or contain links, and a listing takes milliseconds. `O_NOATIME` marks an overlay's opens, but not a file that it has only looked up.
- **Cost.** Such a file has the limits of a covered one in `docs/mount-reads.md`.
- **Tests.** `TestOverlayCopiesUpLowerFileWithOpenReader`, `TestOverlayReadsLowerFileTwiceAfterTransfer`.
