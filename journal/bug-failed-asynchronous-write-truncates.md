# A failed asynchronous write truncated the file

- **Found by** a model acting as tester. A write through io_uring or `io_submit` failed with `ENOSPC` or `EFBIG`, and the appends that other sites had had acknowledged were gone.
- **Cause.** After a failed extending write, `fuse_direct_IO` calls `fuse_do_truncate`, which sends `SETATTR` with the cached size and the handle. That has the flags of an `ftruncate`, and the mount committed it. The write need not have reached the mount: `EFAULT` and a crash of the worker do the same.
- **Fix.** Such a request changes nothing unless its thread is in `ftruncate`, or it comes from io_uring with another size than the cached one and follows no failed write. The reply gives the kernel the current size. An `IORING_OP_FTRUNCATE` to exactly an outdated cached size cannot be told from the rollback, and gets `ESTALE`.
- **Test.** `TestFailedAsynchronousWriteKeepsAppendsOfOtherSite`, and `TestTruncationThroughRingShortensFile` for the real truncation.
- **Cost.** One inspection for each `ftruncate`.
