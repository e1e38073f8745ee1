# A tenant can change the lock table of a foreign file

**Open.** Found by a model that read [the design](mount-holds-its-locks.md#naming-locks-by-fileid).

**Symptom.** A writable credential that knows a file's random inode number can replace or delete `.tierstore/file-locks/FILEID`. That blocks the lock. It also frees the lock where
only that table excludes two mounts: their prefixes differ, and the file was moved or unlinked under the lock.

**Cause.** That table exists so that a holder whose file has left its prefix still excludes others. A node cannot tell such a former user of the file from a stranger.

| Check | Why it fails |
| --- | --- |
| The commit names a key of the caller with that FileID | A client chooses the FileID of a new or moved file, so the tenant creates one. The test does so. The rule would also refuse the unlock of a moved or unlinked file |
| The node signs the FileID in a lookup, and the commit carries the signature | The same file gives the tenant the signature |
| Nodes refuse a FileID that exists elsewhere | They have no index by FileID, and a rename is a `Put` with that ID |
| The node decodes the table, and lets a caller change only sessions that it can reach | This stops the freeing only in part, since a tenant reaches the sessions of wider mounts. The tenant can still add its own entry |
| Mounts ignore entries of disjoint prefixes | A holder whose file has been moved would get a second holder, with no attacker |

Only the first was run. A fix needs FileIDs that a prefix cannot forge, such as a signature that nodes issue at the creation and verify at each move. That changes the stored record and the
commit of every mount, so it needs a protocol version, and earlier mounts could no longer lock.

**Test.** `TestPrefixCredentialCannotChangeLockTableOfForeignFile` is expected to fail.
