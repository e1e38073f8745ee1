# A handled signal to a writer's `chmod` dropped its writes

**Found by** the first run of `TestWritePathUnderEachFaultAtEachWait`, which a model wrote. It makes seeded sequences of calls for five kinds of descriptor. Each of its 400 runs has a signal at one lookup or commit,
or fails one commit in one of four ways. It checks the store after each acknowledgment, and that no read goes back.

**How it showed.** A process wrote to a file and changed its mode. A handled signal arrived while that commit took over a second. `chmod` and the next `fsync` gave `EIO`.

**Cause.** Only `write`, `fsync` and `close` outlasted handled signals, by their opcode. But other calls also commit a buffer in such a way that a cancellation drops it.

**Fix.** The commit of a buffer makes its request ignore handled signals, unless it can go on without that request.

**Cost.** Such a call ends only with its commit, its timeout or a fatal signal.
