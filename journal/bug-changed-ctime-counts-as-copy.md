# A hard link or a new label makes a voter count as a copy

- **Found by** a model acting as tester. After `cp -al` of the data directories of stopped nodes, two intact sites refused to serve until the third returned.
- **Cause.** A last segment whose ctime is later than its mtime counts as [overwritten by an old copy](bug-36-rolled-back-site.md#a-copy-written-over-the-files). `link`, `chown`, `chmod` and `setxattr` set the ctime too.
- **Why the sign stays.** `rsync -aX --inplace --delete` restores bytes, mtimes and attributes, and keeps the inodes. It leaves what a relabelling at the time of the copy would have left.
- **What failed, and was reverted.** Closing the log created a marker with its own inode number and birth time and the end of the last frame. Every release removed it at its start, so a match was to prove that no write had followed.
  But a `cp -al` backup keeps that inode alive. A model acting as tester put such a backup back after a start from an older one, or after a run of df01aae, and lost an acknowledged write that the ctime had protected.
- **Not fixed.** A hard link is real evidence: another directory with the same inodes may have run since.

  | Rejected | Why |
  | --- | --- |
  | Truncate the marker at the start | Older releases only unlink it |
  | A directory as the marker, since it cannot be linked | It stays valid in the original while the node runs from the linked copy |
  | A new inode at each write | A create and an unlink, which can wait for the file system's journal, on the path of every commit |
  | Trust the write's mark if the directory's ctime is unchanged | It covers no label, and misses an old copy once a power loss has dropped the marks |

- **Test.** `TestHardLinkToSegmentIsNoCopy` is expected to fail.
