# Bug 29: locks that did not exclude

**Found by** the mount tester (a model). Two mounts held one exclusive lock, and updates were lost without an error.

## Credentials with different prefixes (fixed, except across a move)

Script: `locks_not_shared_across_prefixes`.

**Cause.** The key of a lock table contained the credential's prefix, so that the credential could write it.

| Option | Verdict |
| --- | --- |
| One table under the FileID, open to every credential | A tenant that knows or derives an inode number could erase another's locks. `DeriveFileID` has no secret |
| A key that a node signs after checking access to the file | A client can create its own file with any FileID, so this proves no more |
| One table under the file's directory | Any rename of a directory above would break locks that work today |
| A table and a session under every ancestor | Each renewal grows with the locked paths, and a tenant could end a wider mount's session at will |
| **The table under the credential's prefix, and a second under the file's directory, in one commit** | Chosen. Every credential that reaches a file reaches its directory's table, so tables need no exception |

The others were rejected by reasoning. A table says which sessions have a shorter prefix (format 3; formats 1 and 2 read as having
none). A narrower mount needs such a session, so a node allows three things by its exact key, which has 63 random bits: a read, an
empty inquiry, and a deletion that is conditioned on a version older than the lease in log time. It cannot list, renew or end a live one.
The queue of waiters is under the directory.

**Tests.** `TestLocksExcludeAcrossCredentialPrefixes`, `TestNarrowerCredentialTakesOverAndFencesPausedHolder`,
`TestPrefixCredentialCannotEndLiveLockSession`, `TestEarlierTableFormatsNameSessionsOfTheirOwnPrefix`.

**Cost.** A lock commit writes two keys unless the file is directly under the prefix. Each attempt that is not delegated first looks up the
file's key inside the site. The store creates markers above the new keys, which each mount deletes hourly. None of this was measured.

**Open.** If a locked file moves to another directory, or a directory above it moves, another prefix does not see the lock until
the holder's mount next records a new lock on the file. The same holds once the file is unlinked. The mover cannot carry the table along in
general, because a rename of a directory would have to find the tables below it, whatever its interface. Expected failure: `TestLockOfMovedFile`.

## A directory (no fix is possible in a FUSE server)

Script: `directory_flock_is_local`. Expected failure: `TestDirectoryFlockIsClusterWide`.

In Linux's `fs/fuse/dir.c` (read at commit 006ff7498fe8), `fuse_init_dir` gives every directory `fuse_dir_operations`, which has
`llseek`, `read`, `iterate_shared`, `open`, `release`, `fsync` and two ioctls, but neither `flock` nor `lock`. In `fs/locks.c`, the
`flock` call and `vfs_lock_file` use the file system's operation if there is one, and otherwise the kernel's local lists. So the
mount gets no request: it can neither delay nor refuse the call. It could only refuse `opendir`, which every listing needs, or treat
each open of a directory as a lock, which would let one `ls` block all sites. Watching `/proc/locks` would come after the grant.

Superseded by [mount-holds-its-locks.md](mount-holds-its-locks.md).
