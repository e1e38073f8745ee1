# A rewrite shared the kernel's size with readers

- **Found by** the mount tester (a model). Scripts: `seek_end_in_rewrite_returns_old_size`, `copy_during_local_rewrite_is_empty`.
- **Symptom.** Beside a local reader, the writer's `SEEK_END` gave the old size, and 22 of 30 files were corrupt. The reader's `sendfile` copied nothing.
- **Cause.** Both used one kernel inode, which has one size, for two contents.
- **Fix.** The `open` that would cause this gets `ESTALE`, which makes the kernel repeat its lookup. For 30 s, each rewrite of that file then gets an inode of its own.
- **Tests.** `TestSeekFindsEndOfRewriteBesideReader`, `TestReaderKeepsItsSizeBesideLocalRewrite`.
- **Cost.** In that time each lookup of the file inspects its caller. An `inotify` watch on the file stays on the old inode, as it did after the commit.
- **What failed,** as a tester of the fix (a model) showed. Private nodes for the whole directory broke the append offsets, watches and bind mounts of its other files
  (`rewrite_of_other_file_*`, `TestRewriteOfOpenFileKeepsInodesOfOtherFiles`); a transfer still does that, [except to bind mounts](bug-transfer-detaches-bind-mount.md). Threads collided in a fixed table of refusals, so
  the kernel's retry was refused too (`open_of_bound_file_fails_with_estale`, `TestEachThreadIsRedirectedOnlyOnce`).
- **Rejected by reasoning.** A private node for every rewrite would cost that without any reader. Refusing every conflicting `open` would use up the kernel's one retry too often.
- **Open.** A writer with one thread keeps the inode of its own readers, which see the rewrite. A child that has inherited one does not, and still gets the wrong size
  (`seek_end_in_rewrite_beside_forked_reader`, `TestInheritedReaderKeepsItsSizeBesideRewriteOfParent`). Not every kernel lists a process's children.
  An `open` through `/proc/self/fd`, or of a file's bind mount, has no lookup, and still shares the inode. `TestRewriteThroughLinkOfOtherProcessDescriptor` checks that it succeeds.
- **Regressions that stay,** because the corruption was worse; a later tester (a model) found them. A directory watch with `IN_EXCL_UNLINK` misses the events of a rewrite
  whose inode has lost the name (`directory_watch_misses_rewrite`, `TestDirectoryWatchSeesCloseOfRewriteBesideReader`). Appenders from before and after the rewrite of an
  empty file no longer share an inode, so concurrent ones get wrong offsets (`truncated_log_breaks_append_offsets`); `TestConcurrentAppendsAfterTransferHaveDistinctOffsets` shows it with a transfer.

The mechanism was replaced later, which settled what is open above: [mount-inodes-and-passes.md](mount-inodes-and-passes.md).
