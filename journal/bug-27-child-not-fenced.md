# A lock holder's child in another process group was not fenced

- Found by: the mount tester (a model). Script: `lock_fence_misses_child_process_group`.
- Symptom: `flock LOCK timeout 60 JOB` overwrote the next holder's update after its mount had been paused.
- Cause: `GetFence` matched only the process group, which `timeout` changes.
- Fix: it also matches a process that has the locked file open, or whose ancestor other than the lock's taker has.
- Test: `TestChildInAnotherProcessGroupIsFenced`.
- Cost: while a lock is held on a mount, each write of a group without locks reads its own and its ancestors' descriptors
  in `/proc`. An unrelated process that has the locked file open is fenced too.
- Still open: after a crash of the worker, only the process group is fenced.
