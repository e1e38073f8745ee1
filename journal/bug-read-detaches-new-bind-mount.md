# A read on the host detached a container's new bind mount

- **Found by** the mount tester (a model). Script: `new_bind_mount_detached_by_read`.
- **Symptom.** In a directory that had had a transfer, the host opened a file within 1 s of a container's bind mount on it. The container then read the covered file.
- **Cause.** The list of the mount points of other namespaces was trusted for a second.
- **Fix.** A node remembers its latest lookup by `mount`, `move_mount` or an `open` with `O_PATH`. A lookup of it from another namespace renews the list, unless that is at least a second newer.
- **Test.** `TestReadKeepsNewBindMountOfOtherNamespace`.
- **Cost.** For one second, each such lookup lists all processes and reads the mount table of each namespace.
- **Rejected.** Renewing the list after any lookup without an `open`, which would do so after each `stat`.
- **Limit,** from reading the code. The old window remains if the directory's first transfer follows the bind mount within a second, if the target's descriptor is over a second old or lacks `O_PATH`, and for a 32-bit caller of `mount`.

The mechanism was replaced later, which settled what is open above: [mount-inodes-and-passes.md](mount-inodes-and-passes.md).
