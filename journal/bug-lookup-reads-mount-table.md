# After a transfer, each stat in its directory reads the caller's mount table (a cost that stays)

- **Found by** the mount tester (a model). Script: `lookup_reads_mount_table`.
- **Symptom.** For 10 minutes after a transfer or page fault in a directory, `stat` of a file there took 0.8 ms instead of 0.16 ms, and 4 to 7 ms with 1,000 mounts in the caller's namespace. No answer is wrong.
- **Cause.** `isMountPoint`, which keeps a transfer from detaching bind mounts, parses `/proc/PID/mountinfo` for each lookup of a file that has had a `stat`.
- **No fix was built,** and there is no test. Checking only if the node must be replaced races with other lookups, and would detach bind mounts again. A cache by namespace needs an open `mountinfo` to poll, which keeps that namespace alive.
