# A lost lock failed the reads of unrelated processes

- **Found by** the mount tester (a model). Script: `lost_lock_fails_unrelated_readers`.
- **Symptom.** While `flock FILE JOB` ran on after losing its lock, 10 to 15% of concurrent `md5sum FILE` calls got `ENOLCK`.
- **Cause.** A description whose opener has no descriptor may have passed to the locker, which then is not known to have kept the lock's own. In that case every
  process with a descriptor of the file counts as the holder. Each reader leaves such a description between its close and its `RELEASE` request.
- **Fix.** For a read, another process's description counts against the locker only if `kcmp` confirms that they share it. Commits keep the stricter rule.
- **Test.** `TestLostLockFailsNoReadOfOtherProcess`, which also requires that the holder stays fenced.
- **Cost.** A read under a lost lock succeeds in another process group if the locker has closed the lock's descriptor, and has another one of the file whose opener has closed it.
- **Rejected.** Dropping the fallback for reads, or for callers with a lock of their own. A daemon whose locker has exited would read, or commit, under a lost lock.
- **Limit.** Beside a lost `flock`, another process that has the file open can still get `ENOLCK` from a commit, unless it holds an exclusive `flock` of the file.
- **A gap,** shown by a tester (a model) with `lost_lock_fails_threaded_readers`: 11 to 20% of the reads of a process with four threads still failed. A descriptor that closes during
  the search counts as the lock's. A read now searches up to 8 times before it fails; `TestLostLockFailsNoReadOfProcessThatClosesDescriptors`. Taking a closed descriptor for another
  description was rejected, since it could miss a holder.

Superseded by [mount-holds-its-locks.md](mount-holds-its-locks.md).
