# A signal to one caller dropped accepted writes

- **Found by** a model acting as tester, after leads from a reading of the code, in four forms during a cut of 2 to 4 s. An interrupted reader dropped a logger's appends. So did another process's interrupted `fsync` or `chmod`. A handled timer signal, or a killed reader, aborted an upload. One handled signal made `close` fail and drop a new file.
- **Cause.** A commit or an upload ran under the context of whichever call had needed it. Its cancellation left an unknown outcome, which drops the buffer. An `fsync` or `chmod` also counted as the owner of any buffer that it touched.
- **Fix.** A call that does not own the buffer starts the commit on its own goroutine and only waits for it. If it stops waiting, the next holder of the file's mutex applies the result (`detached_commit.go`). A flush of the uploader works in the same way. An `fsync`, a change of attributes or a synchronous write first commits the changes of other processes in that way. `WRITE`, `FSYNC` and `FLUSH` ignore signals that their caller survives, as on a local disk.
- **Rejected.** Cancelling the commit and asking for its outcome later needs the outcome to outlast the transaction's deadline.
- **Test.** `commit_ownership_test.go`. `TestInterruptedCallDropsWriteBuffer` asserted that a handled signal fails `fsync` and `close`. As `TestKilledCallDropsWriteBuffer` it uses a fatal one.
- **Cost.** One more commit for a `chmod` or a synchronous write beside another process's buffered writes. A signal's handler runs only after the `write`, `fsync` or `close`, so up to `--timeout` late.
- **Remains.** A commit that gets no answer within `--timeout` still drops its buffer. So does a killed call that is committing a new file or a rewrite.
