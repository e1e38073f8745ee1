# The stop of a detached mount unmounted the next mount of its path

**Found by** a model acting as tester, on the real programs.

**How it showed.** After `umount -l` and a new mount, `SIGTERM` to the old process left the bare directory, where later files were created on the local disk.

**Cause.** The stop unmounted by path, whatever was mounted there.

**Fix.** It unmounts only if the path still has its own device number. The mount of a snapshot had the same mistake. The check costs one `statx`.

**Test.** `TestReplacedMountGrantsNoLockAndKeepsItsSuccessor`.
