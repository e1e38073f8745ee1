# Another process's call published half of a rewrite

- **Found by** a model acting as tester. A rename, `chmod`, `touch`, `setxattr` or shared `flock` by an unrelated process on the writer's mount made every site read the first part alone.
- **Cause.** These calls committed every buffer of the file. Any change of attributes, the writer's too, also counted as an append, which commits a rewrite that began with `ftruncate`.
- **Fix.** They act on the committed version, and the rewrite follows as it does after a call on another mount. A new file has no such version, so its name or attributes change in memory and commit with it.
- **Cost.** Until the first commit of a new file, another process's change of its name or attributes is as durable as the file.
- **Test.** `TestCallsOfOtherProcessCommitNoPartOfRewrite`, `TestLockOfOtherProcessCommitsNoPartOfRewrite`.
- **Second fix.** A rename with `RENAME_NOREPLACE` needs a commit to decide that the name is free. It now commits the new file empty, as `O_EXCL` does, and the writer's buffer becomes a rewrite of that.
  The test is `TestExclusiveRenameOfNewFileCommitsNoPartOfIt`.
- **Remains.** A rename of a new file over another takes what has been written (`TestRenameOfNewFileOverAnotherCommitsNoPartOfIt`). An empty file in place of the replaced one would be worse when the writer has finished and only not closed. Waiting for the writer cannot help, because the rename holds the inode's lock, which an extending write needs.
