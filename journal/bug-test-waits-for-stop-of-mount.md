# A test waits forever for the stop of a mount

**Found by** the full CI: `TestConcurrentAppendsAfterTransferHaveDistinctOffsets` hung in `wait4`, with its mount in state `T`.

**Cause.** A bug of the tests. `wait4` reports a stop only once every thread has stopped. The mount sends requests to itself: the opens that replay a write for inotify, the lookup that sets a size, and the close of a copied descriptor.
A thread that waits for such a reply cannot stop, and the threads that would reply have stopped. A loop of transfers, appends and `SIGSTOP` showed it 3 times in 114, each time with the replay's `openat` in `request_wait_answer`.
A wrong guess: that another wait had consumed the report. `SIGCONT` ends the state, so a user's pause does no harm.

**Fix.** `testMount.pauseProcess` polls the threads, and resumes and stops the process again if one has not stopped. All tests that pause a mount's process by its handle use it, also those that did not wait for the stop.
The other waits for a stop are for nodes, which use no mount.

**Test.** `TestPauseOfProcessThatWaitsForItself`.
