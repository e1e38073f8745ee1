# A transfer detached bind mounts from other files

- **Found by** reading the code after `rewrite_of_other_file_detaches_bind_mount`, and reproduced with `mount --bind`, `cp` and `cat`.
- **Symptom.** A container that had a configuration file mounted into its volume read the placeholder below it.
- **Cause.** After a transfer each `open` in the directory gets a new node. The kernel then invalidates the name, which detaches its mounts in all namespaces.
- **Fix.** A name keeps its node if it is a mount point. The mount reads the caller's mount table, and once a second those of all namespaces, but
  only for a node that had a lookup without an `open`.
- **Test.** `TestTransferKeepsBindMountOnOtherFile`.
- **Cost.** In such a directory, a lookup after a `stat` reads `/proc/PID/mountinfo`.
- **Limit.** In a mount's first second, an `open` of the covered file from another namespace can still detach it.
- **Rejected.** Private nodes by file instead of by directory, which would repeat the race of the first transfer for every file.
- **Open.** A rewrite of the covered file beside a reader still needs a new node (`rewrite_of_covered_file_detaches_bind_mount`,
  `TestRewriteOfOpenFileKeepsBindMountOnIt`). Keeping the node there gave its mappers `SIGBUS` (`rewrite_of_covered_file_kills_mapper`).

The mechanism was replaced later, which settled what is open above: [mount-inodes-and-passes.md](mount-inodes-and-passes.md).
