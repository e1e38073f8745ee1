# A lock that was held across a finalization got a second holder

**Found by** a model acting as tester, on the real programs.

**How it showed.** After `cluster finalize` and a rename of the locked file, a mount with another prefix took the lock. A crash of the worker also lost it.

**Cause.** Tables were written only when a lock changed, so the file table of version 5 never got the earlier locks.

**Fix.** Each second, a mount adds the locks that are not known to be in their file table (`filelock/file_tables.go`). That also covers the locks of a predecessor.
The absence of a file table still counts as a loss in a recovery, because another holder deletes the table when it unlocks.

**Cost.** One read for each locked file after a handover or a crash. Before the finalization, one request a second while the mount holds a lock. The limits of version 4 last until the mount has seen the new version.

**Test.** `TestLockFromBeforeFinalizationEntersFileTable`.
