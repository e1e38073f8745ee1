# O_TMPFILE

## Problem

`open` with `O_TMPFILE` gave `EOPNOTSUPP`. Most libraries fall back to a named file, but a program that publishes a file with `linkat` has no fallback.

## Design

The mount already had the state: a new file that is unlinked before its first commit. `O_TMPFILE` starts in it. The kernel refuses to link any other inode without a name,
and one that was opened with `O_EXCL`, so the mount needs no flag, and the handover no new field.

| The link | Status |
| --- | --- |
| Commit the write buffer under the new name: one commit | Not built. A buffer that has streamed cannot be submitted twice, so `EEXIST` would drop the content, and programs then try another name |
| **Commit it under its temporary key, and then move that: two commits** | Chosen. `O_EXCL`, `close` and `rename` take three |

After an unknown outcome the file counts as linked. Otherwise a later `close` would acknowledge writes without committing them, and the last one would delete
a file that has a name. If the move did not apply, the object expires like that of a crashed mount.

## Opens through /proc

`O_TMPFILE` changed the programs that had a fallback, such as Python's `TemporaryFile`: their file is now uncommitted, where the exclusive create had committed it. A child's
`> /dev/stdout` or `cp` to it got `ESTALE`, because `O_TRUNC` by another process starts a rewrite of the committed file, and there was none. So did `exec`, because the open returned the
size at the creation. Each open of a temporary file now shares its write buffer, and `O_TRUNC` truncates that. Committing first and then starting a rewrite was rejected: a link would miss the rewrite.

The kernel's `protected_hardlinks` asks the file system for the permission, which FUSE grants without a request. The mount now makes that check.
