# Bug 27: a lock holder's child in another process group was not fenced

- Found by: the mount tester (a model). Script: `lock_fence_misses_child_process_group`.
- Symptom: `flock LOCK timeout 60 JOB` overwrote the next holder's update after its mount had been paused.
- Cause: `GetFence` matched only the process group, which `timeout` changes.
- Fix: it also matches a process that has the locked file open, or whose ancestor has. The first version excepted the ancestor
  that took the lock, and so missed `flock --close` and Python's `subprocess`. It also missed locks that a crash of the worker had
  lost, whose fences now have the FileID from the descriptor's record. The search ends with the request's timeout.
- Tests: `TestChildInAnotherProcessGroupIsFenced`, `TestDescendantsAreFencedAfterWorkerCrash`. Two older tests used a child of the
  holder as an unrelated process. They now use an orphan, and require that the child is fenced.
- Cost: while a lock is held on a mount, each write of a group without locks reads its own and its ancestors' descriptors
  in `/proc`.
- Other descriptors of the locked file: see [bug-other-descriptor-counts-as-holder.md](bug-other-descriptor-counts-as-holder.md).

The mount tester (a model) measured 96 ms for each write of a process with 5,000 sockets, against 0.2 ms on `2ecec51`
(`unrelated_lock_slows_writes_of_server`). A cached result was rejected: it would miss a descriptor that arrives over a socket.
