# A stop just after an open left the worker blocked in the kernel

**Found by** a model, when a new test of locks failed in its cleanup in 5 of 17 runs.

**How it showed.** After `SIGTERM` the mount exited with status 1 and "killed, but blocked in the kernel", and left a dead mount point. The first guess was a
slow exit on the overloaded host (`bug-slow-worker-exit-fails-mount.md`). The kernel stack of the last thread showed `fuse_flush` instead.

**Cause.** The worker copies callers' descriptors to set `O_DIRECT`, also in the background after an open. The close of a copy sends a request to the worker itself, which had stopped serving.

**Fix.** Before it stops serving, the worker refuses new copies and waits until the others are closed (`callers.StopCopies`).

**Cost.** None.

**Test.** `TestStopJustAfterOpensEndsMountCleanly`. Without the fix each of its ten rounds fails only if the stop meets a copy.
