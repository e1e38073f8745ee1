# A slow exit of the worker made an orderly stop fail

**Found by** a model, which read the code after a test had failed with this message. That failure had another cause (`bug-stop-blocks-on-descriptor-copy.md`), and only the test below has shown this one.

**How it showed.** After `SIGTERM` the mount exited with status 1 and "killed, but blocked in the kernel", and aborted its connection instead of unmounting.

**Cause.** The supervisor takes an exit that sleeps in the kernel for 0.4 s for a worker that waits for its own reply. An orderly exit can sleep that long too.

**Fix.** When the mount is ending anyway, the supervisor waits 10 s more for the real status. A restart of the worker does not wait, because a wrong guess is harmless there.

**Cost.** A worker that is really blocked during a stop delays the abort by 10 s.

**Test.** `TestSlowExitOfLastWorkerIsNoFailure`.
