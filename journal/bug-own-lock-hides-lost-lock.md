# A process's own lock hid an inherited one that was lost

- **Found by** the mount tester (a model). Script: `own_lock_unfences_holder_of_lost_lock`.
- **Symptom.** `flock LOCK timeout 60 PROGRAM` committed a stale update through SQLite after its mount had lost `LOCK`.
- **Cause.** `GetFence` returned the fence of the process group without looking at inherited locks.
- **Fix.** While the mount has a lost lock, it looks at them too.
- **Tests.** `TestOwnLockDoesNotUnfenceHolderOfLostLock`, `TestChildOfFormerHolderCanTakeSameLock`.
- **What failed.** The first version also refused a child that had taken the same lock anew. An exclusive lock of the whole file now replaces an ancestor's,
  but only one of its own kind (`fcntl_lock_unfences_holder_of_lost_flock`).
- **Cost.** While a lost lock is not unlocked, the writes of other holders read their callers' descriptors.

Superseded by [mount-holds-its-locks.md](mount-holds-its-locks.md).
