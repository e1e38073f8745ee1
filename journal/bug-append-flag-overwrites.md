# `RWF_APPEND` overwrote the records of another site

- **Found by** a model acting as tester, in two forms. `pwritev2` wrote at offset 0 of a file that its `open` had created and another site had created too. Through io_uring or `io_submit`, the write landed at the kernel's cached size in any file.
- **Cause.** The request does not carry the flag. The mount skipped the inspection of the caller for every uncommitted file, although one without `O_TRUNC` may join another creator's content. For asynchronous calls the inspection shows no flags, and the write counted as positional.
- **Fix.** Only a replacement skips the inspection. An asynchronous write that starts at the cached size is the same under both readings only if the file ends there. So it fails with `ESTALE` if the size differs, and its commit has the condition `IfSize`. The kernel's rollback then fetches the size, and a repetition succeeds.
- **Rejected.** The submission entries of a ring can be read from the process's memory, but a slot may be reused while its operation runs.
- **Test.** `TestAppendFlagOnNewFileKeepsRecordsOfOtherCreator`, `TestAsynchronousAppendFlagOverwritesNothing`, `TestBufferedAsynchronousAppendFlagOverwritesNothing`.
- **Cost.** One inspection for each write to a file that was created without `O_TRUNC`. Asynchronous positional writes that extend a file get `ESTALE` if another site changes its size at the same time.
- **After a crash** of the worker the mount does not know the cached size. Until it does, it reads that from the caller's descriptors with `AT_STATX_DONT_SYNC` (`TestAsynchronousAppendFlagAfterWorkerCrashOverwritesNothing`). If the process has none, as with registered files, each such write inside the file gets `ESTALE` until an `fstat`.
