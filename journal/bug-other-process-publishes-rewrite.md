# Another process's call published half of a rewrite

- **Found by** a model acting as tester. A rename, `chmod`, `touch`, `setxattr` or shared `flock` by an unrelated process on the writer's mount made every site read the first part alone.
- **Cause.** These calls committed every buffer of the file. Any change of attributes, the writer's too, also counted as an append, which commits a rewrite that began with `ftruncate`.
- **Fix.** They act on the committed version, and the rewrite follows as it does after a call on another mount. A new file has no such version, so its name or attributes change in memory and commit with it.
- **Cost.** Until the first commit of a new file, another process's change of its name or attributes is as durable as the file.
- **Test.** `TestCallsOfOtherProcessCommitNoPartOfRewrite`, `TestLockOfOtherProcessCommitsNoPartOfRewrite`.

## Renames of a new file that need a commit

A rename with `RENAME_NOREPLACE` needs one to decide that the name is free, and a rename over a file needs one to replace that. Both took what had been written.

| Rename by another process | Now |
| --- | --- |
| Exclusive, or of a file without content | It still commits what has been written (the expected failure `TestExclusiveRenameOfNewFileCommitsNoPartOfIt`) |
| Over an existing file | It waits up to 1 s for the close, and then gets `EBUSY` |

No result of the second is right. The old content would be stale after the rename, and an empty file would be a content that a local disk never shows under that name.
A longer wait cannot help, because the rename holds the inode's lock, which an extending write needs.

- **Tests.** `TestRenameOfOpenNewFileOverAnotherIsRefused`.
- **Cost.** The refusal, where a local disk succeeds. The writer's own rename, and that of a log with `O_APPEND`, still commit the file.
- **A first attempt was undone.** 0f5af82 made only a file with `O_TRUNC` a rewrite of the empty version. A model acting as tester showed that the close of any other overwrote an acknowledged append of another site,
  and that a rename that was killed during a stall dropped the whole file ([bug-killed-rename-fails-close.md](bug-killed-rename-fails-close.md)).
- **A second attempt was undone.** 7a8bc24a committed the file empty and made the buffer a rewrite of that version, whichever flags the open had. See [bug-empty-version-after-mv.md](bug-empty-version-after-mv.md).
