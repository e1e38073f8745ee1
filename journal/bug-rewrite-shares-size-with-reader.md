# A rewrite shared the kernel's size with readers

- **Found by** the mount tester (a model). Scripts: `seek_end_in_rewrite_returns_old_size`, `copy_during_local_rewrite_is_empty`.
- **Symptom.** Beside a local reader, the writer's `SEEK_END` gave the old size, and 22 of 30 files were corrupt. The reader's `sendfile` copied nothing.
- **Cause.** Both used one kernel inode, which has one size, for two contents.
- **Fix.** The `open` that would cause this gets `ESTALE`, which makes the kernel repeat its lookup. Its directory gets private nodes for 10 minutes, as after a transfer.
- **Tests.** `TestSeekFindsEndOfRewriteBesideReader`, `TestReaderKeepsItsSizeBesideLocalRewrite`.
- **Cost.** In that time each lookup of a file there inspects its caller, and an `inotify` watch on a file misses changes. One on the directory does not.
- **Rejected by reasoning.** A private node for every rewrite would cost that without any reader. Refusing every conflicting `open` would use up the kernel's one retry too often.
- **Limit.** An `open` through `/proc/self/fd`, or of a file's bind mount, has no lookup, and still shares the inode. `TestRewriteThroughLinkOfOtherProcessDescriptor` checks that it succeeds.
