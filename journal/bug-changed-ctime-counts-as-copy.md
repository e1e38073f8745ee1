# A hard link or a new label made a voter count as a copy

- **Found by** a model acting as tester. After `cp -al` of the data directories of stopped nodes, two intact sites refused to serve until the third returned.
- **Cause.** A last segment whose ctime is later than its mtime counts as [overwritten by an old copy](bug-36-rolled-back-site.md#a-copy-written-over-the-files). `link`, `chown`, `chmod` and `setxattr` set the ctime too.
- **Why the sign stays.** `rsync -aX --inplace --delete` restores bytes, mtimes and attributes, and keeps the inodes. It leaves what a relabelling at the time of the copy would have left. Only an inode that has been removed since cannot be put back.
- **Fix, for a node that was stopped.** Closing the log creates `closed.tmp`, with that file's own inode number and birth time and the end of the last frame. Every release removes it before its first write.
  If it matches, no write has followed that frame, and the ctime is ignored. A marker from a copy has another birth time, and a newer one names another frame. All other signs apply as before.
- **Remains.** A node that crashed or was killed leaves no marker, and neither does a file system without birth times (expected failure `TestHardLinkToSegmentAfterCrashIsNoCopy`).

  | Rejected | Why |
  | --- | --- |
  | A new inode at each write | A create and an unlink, which can wait for the file system's journal, on the path of every commit |
  | Trust the write's mark if the directory's ctime is unchanged | It covers links but no label, and misses an old copy once a power loss has dropped the marks |

- **Cost.** One small file at each stop.
- **Tests.** `TestHardLinkToSegmentIsNoCopy` and `TestRestoredCloseMarkerHidesNoOldCopy`.
