# Another thread's `stat` gave a reader of `st_size` bytes a prefix

- **Found by:** the history tester (a model), through one torn read without a fault. Script: `stat_in_other_thread_causes_prefix_read`.
- **Symptom:** `open`, `fstat` and a read of that size returned `fare=125` of `fare=1250.00` in 21 of 50 rounds.
- **Cause:** `stat` and `fstat` send the same request. The mount credited it to the inode's only descriptor, and so forgot the size
  that its user had seen.
- **Fix:** If the answer is new to a descriptor that another thread has opened, the mount inspects the call, and credits none by path.
- **Tests:** `TestStatByPathInOtherThreadCausesNoPrefixRead`, `TestStatOfAppendInOtherProcessCausesNoPrefixRead`.
- **Cost:** One inspection of the caller for each such `stat`.
- **Gaps in the fix,** by a tester (a model): a reader of the size from that `stat` was no longer protected, and the opener's own
  `stat` still hid the older size (`path_stat_size_read_returns_prefix`, `path_stat_in_opener_thread_causes_prefix`). A descriptor now
  keeps up to eight such sizes until it reads, or until its `fstat` (`path_stat_fails_read_after_fresh_fstat`). Tests: `TestFstatReplacesSizesFromStatByPath`, `TestReadOfSizeFromStatByPathReturnsNoPrefix`,
  `TestStatByPathInOpenerThreadCausesNoPrefixRead`.
- **Remains:** Only a first `read` is checked against all of them. A pass of several reads, a transfer, and a read after a crash of
  the worker are checked against one.

The mechanism was replaced later, which settled what is open above: [mount-inodes-and-passes.md](mount-inodes-and-passes.md).
