# The stop of `tierstore mount .` leaves a dead mount

**Found by** a model acting as tester, in the fix that keeps a detached mount from unmounting its successor.

**Cause.** The stop compares the device of the mount point with its own, and `.` names the covered directory.

**Fix.** `GetDeviceNumber` uses the path from `getcwd`. `filepath.Abs` would call `stat` on a mount that no longer has a server.

**Test.** `TestWorkingDirectoryHasDeviceNumberOfMountThatCoversIt`.
