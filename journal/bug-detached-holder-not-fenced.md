# A detached holder was not fenced after its dispatcher reopened the lock file

- **Found by:** the regression tester (a model).
- **Symptom:** A worker with an inherited `flock` committed after the lock had passed on, and erased the next holder's update.
- **Cause:** [Telling a lock's description from others](bug-other-descriptor-counts-as-holder.md) compared the worker's
  descriptors with those of the lock's opener, which had replaced its own by a new description.
- **Fix:** A process that has opened the file a second time is no evidence, so every description then counts as the lock's.
- **Tests:** `TestDetachedHolderIsFencedAfterItsOpenerReopensTheFile`.
- **Scripts:** `detached_lock_holder_is_not_fenced`.
- **Cost:** In that case a process that only has the file open counts as a holder.
