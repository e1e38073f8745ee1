# A read across a crash of the worker mixed two versions, or returned a prefix

- **Found by:** the history tester (a model). Scripts: `worker_crash_mixes_commits_in_one_read`, `worker_crash_exact_size_read_returns_prefix`.
- **Symptom:** One `pread` of 8 MiB returned half of a transaction. A reader of `st_size` bytes got `fare=125` of `fare=1250.00`.
- **Cause:** The record that outlives a crash had neither the version of a call in progress, nor the size at which a pass must not end.
- **Fix:** It has both. A request that continues such a call gets `ESTALE` if the file has changed, so the kernel returns the count so far.
- **Tests:** `TestCallAcrossWorkerCrashReadsOneVersion`, `TestReadOfOldSizeAcrossWorkerCrashReturnsNoPrefix`.
- **Cost:** After a crash, a descriptor that had made a large read inspects the caller of each read, once the file has changed.
- **Rejected:** Failing each continued call would also shorten the reads of files that nobody changes.
