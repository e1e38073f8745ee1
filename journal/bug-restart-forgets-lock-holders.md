# A restarted mount forgot the holders of its locks

**Found by** a model acting as tester, on the real programs.

**How it showed.** A process held a `flock` and had found a seat free. Its mount was stopped and started again, and another site took the lock and
sold the seat. The first process opened the seat map by its path and sold it too. Every call succeeded.

**Cause.** Lost locks were known only to the worker and to its supervisor's memory files. The holder outlives both.

**Fix.** Each holder gets a slot in a file beside the control socket before its grant (`filelock/restart.go`, package `restartrecords`). The file is named by the mount
point and the device number. The next mount of the path treats those locks as lost for as long as any process has the file open or mapped on the former device, which it finds in `/proc`.
The kernel keeps that device number until the last descriptor is closed, and a mount that gets the number later deletes the records of it. A caller that would be refused first
checks the descriptors again, so the fence ends with the close and not a poll later.

Options that were rejected:

- No record, and a fence for every descriptor of a dead mount. The kernel does not list the locks of a FUSE file, so each open log would fence its service.
- The record in the store. It would cost a commit for each lock under a delegation, and the store cannot tell when a descriptor is closed.

A new file can join that of another creator at its first commit, while the kernel keeps the inode number of the open. The record has both numbers.

A model acting as tester found two gaps in the first version. A mount that was detached but still running granted locks after its successor had read the records, so a grant now checks
after its write that no other mount has the path (`TestReplacedMountGrantsNoLockAndKeepsItsSuccessor`). And an idle SQLite connection kept the fence of a reader that had exited, so for a lock
of a process only that process counts (`TestOtherProcessKeepsNoFenceOfProcessLock`).

**Cost.** Two `pwrite` calls to the page cache and one `statx` for each lock, and a read of `/proc` for each lock of an open file description, or once a second for those of a thread. After a restart, one scan of `/proc` when a holder has gone. A process that has the file open on the dead mount
without a lock prolongs the fence of a `flock`, and an unlock cannot end it, because it gets `ENOTCONN`.

**Tests.** `TestRestartedMountFencesHolderUntilItsClose`, `TestRestartedMountFencesHolderThatHasJoinedOtherCreator`,
`TestRestartedMountFencesHolderWithOnlyMapping`, and `TestRemountFencesLockHolder` of the CSI driver.

**Holders that `/proc` hides.** A mount without privileges cannot list the descriptors of another user's process, and took that for a close. A process that took or opened the lock now keeps the fence until it exits,
if it cannot be inspected and is older than the mount (`TestUninspectableHolderIsFencedUntilItsExit`). A holder outside the new mount's PID namespace gets `EPERM` from it in any case.

**Open.** Without the records nothing says which descriptor had a lock (`TestRestartedMountFencesHolderWithoutRecords`, expected to fail). Neither does a hidden process show that it has inherited one, and the IDs of a record
mean nothing in another PID namespace. An open description on the dead mount does not show whether it has the lock (`TestOtherDescriptorKeepsNoFenceOfFlock`, expected to fail).
