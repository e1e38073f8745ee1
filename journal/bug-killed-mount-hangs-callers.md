# The kill of both processes of a mount hung its callers for ever

**Found by** a model acting as tester, on the real programs. The mounter's pod was killed beside rewrites of open files, or beside PostgreSQL. Callers stayed blocked, and the CSI driver never mounted the volume again.

**Cause.** A thread of the worker waited for a reply of that worker, and kept the device open. Only the supervisor or a watchdog ends such a wait, and both die with the cgroup. The driver's probe then blocked like any call.

**Fix.** While that probe blocks, it checks each second whether the control socket refuses connections and a process with a device of that connection is blocked in its exit. It then aborts the connection. A new mount of the path begins with the same probe.
The first version accepted any FUSE device, and a model acting as tester made it abort a live mount beside an unrelated blocked server.

**Rejected.** Sending the worker's own requests from a thread without the device. Notifications are writes to that device, and wait for pages in the same way.

**Remains.** Without a driver or a new mount, callers block until `umount -f`. A mount without a supervisor has no control socket, so it is not covered if its watchdog dies with it.

**Test.** `TestKillOfBothProcessesBesideRewritesIsRepaired`.
