# Bug 87: a restart of a mount disconnects its bind mounts (open for a stop and a start)

**Found by** reading the documented limits. Script: `mount_restart_disconnects_bind.sh`. The bind mount gives `ENOTCONN` for good.

**Cause.** A bind mount refers to a superblock, and that to one FUSE connection, which ends with the last descriptor of its device.
A new `tierstore mount` gets a new superblock.

**Fix.** `upgrade-mount` restarts both processes on the same connection ([mount-handover.md](mount-handover.md)). For SIGTERM
followed by a new command, nothing was built. The options were rejected by reasoning:

| Option | Fault |
| --- | --- |
| Leave a process that keeps the device for the next command | If none comes, callers in containers block instead of failing. A service manager kills that process anyway |
| Mount over each dead bind mount, in every namespace | Descriptors and working directories stay dead, and the new process does not know which dead mounts had its volume |

**Test.** `TestBindMountSurvivesRestart` passes for the handover, and is an expected failure for the stop and start.

**A second look** found no safe default either, and built nothing. At SIGTERM the mount cannot know whether a start will follow, and a stop must end the containers' access.

| Option | Fault |
| --- | --- |
| Keep the device for a limited time after every stop | Each real stop leaves callers blocked for that time, beyond `--timeout`, and a process that outlives its service |
| Give the device to systemd's descriptor store, which a restart keeps and a stop closes | It covers one service manager, and not the usual reason for a restart. Bind mounts of subdirectories need the old node IDs, and the memory files that have them are valid only for the same executable. Another one needs the old worker alive, which is `upgrade-mount` |
