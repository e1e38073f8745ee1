# Another thread's `stat` gave a reader of `st_size` bytes a prefix

- **Found by:** the history tester (a model), through one torn read without a fault. Script: `stat_in_other_thread_causes_prefix_read`.
- **Symptom:** `open`, `fstat` and a read of that size returned `fare=125` of `fare=1250.00` in 21 of 50 rounds.
- **Cause:** `stat` and `fstat` send the same request. The mount credited it to the inode's only descriptor, and so forgot the size
  that its user had seen.
- **Fix:** If the answer is new to a descriptor that another thread has opened, the mount inspects the call, and credits none by path.
- **Tests:** `TestStatByPathInOtherThreadCausesNoPrefixRead`, `TestStatOfAppendInOtherProcessCausesNoPrefixRead`.
- **Cost:** One inspection of the caller for each such `stat`.
