# A process that only had the locked file open counted as the holder

- Found by: the mount tester (a model). Script: `unrelated_unlock_commits_partial_rewrite`.
- Symptom: another process's unlock committed its half-written rewrite. After a crash of the worker, all its writes got `ENOLCK`.
- Cause: the fixes of bugs 26 and 27 matched descriptors by inode number, because `/proc` does not show FUSE locks.
- Fix: `kcmp` must also find the open file description in the process that took the lock or opened its descriptor. If both have
  closed the file, or `kcmp` is refused, the inode decides as before. Ancestry alone would miss an orphan that has inherited the descriptor.
- Test: `TestOtherDescriptionOfLockedFileIsNoHolder`.
- Cost: after a match of the inode, the descriptors of up to two more processes are read.
