# A lower file of an overlay gave ESTALE for ever

- **Found by** a model acting as tester. With a reader open, a copy-up or a second read failed, and so did every later call on that file.
- **Cause.** The mount gave the second reader another inode. overlayfs keeps the entry that it has looked up, and turns a failed revalidation of it into `ESTALE` without looking it up again.
- **Fix.** overlayfs reads the attribute `overlay.metacopy` at its lookup of each regular file. Further readers then share that inode.
- **Rejected by reasoning.** The `lowerdir` in the mount table may be relative or contain links, and a listing takes milliseconds. `O_NOATIME` marks an overlay's opens, but not a file that it has only looked up.
- **What failed.** The first fix kept the inode through rewrites too, as under a bind mount. The mark outlasts the overlay, so a tester (a model) got `ETXTBSY` and `ESTALE` after its unmount (`TestRewriteOfMappedFileSucceedsAfterOverlay`).
- **Cost.** A layer that is rewritten beside a reader still fails the overlay's file. overlayfs forbids such changes.
- **Tests.** `TestOverlayCopiesUpLowerFileWithOpenReader`, `TestOverlayReadsLowerFileTwiceAfterTransfer`.
