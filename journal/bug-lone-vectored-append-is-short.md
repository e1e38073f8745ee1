# A file's only writer got short counts from vectored asynchronous appends

- **Found by** a model acting as tester. 0.3% of the calls with 700 buffers and without `O_DSYNC` stored a part of their record. 512b84a7 had caused it.
- **Cause.** A later request of a call failed whenever a commit had taken the buffer of the earlier one, because the version of that commit was unknown.
- **Fix.** A write buffer keeps the version of its commit. If that is still current, the later request commits at once, on the condition that the size is unchanged. Buffered with that condition, it could fail the writes that follow it.
- **Cost.** Such a call waits for one commit for each remaining request. That happens at most once for each commit of the file.
- **Test.** `TestVectoredAsynchronousAppendOfOnlyWriterIsWholeAcrossCommit`.
