# Another process's call published half of a rewrite

- **Found by** a model acting as tester. A rename, `chmod`, `touch`, `setxattr` or shared `flock` by an unrelated process on the writer's mount made every site read the first part alone.
- **Cause.** These calls committed every buffer of the file. Any change of attributes, the writer's too, also counted as an append, which commits a rewrite that began with `ftruncate`.
- **Fix.** They act on the committed version, and the rewrite follows as it does after a call on another mount. A new file has no such version, so its name or attributes change in memory and commit with it.
- **Cost.** Until the first commit of a new file, another process's change of its name or attributes is as durable as the file.
- **Test.** `TestCallsOfOtherProcessCommitNoPartOfRewrite`, `TestLockOfOtherProcessCommitsNoPartOfRewrite`.
- **Remains.** A rename of a new file over another, or with `RENAME_NOREPLACE`, needs a commit and takes what has been written. Waiting for the writer cannot help, because the rename holds the inode's lock, which an extending write needs.

**A fix that was undone.** 0f5af82 let another process's exclusive rename commit a new file empty, so that its content appeared only at the close. A model acting as tester showed that the close then overwrote an acknowledged append of another site,
and that a rename that was killed during a stall dropped the whole file. The published part is the lesser bug.
