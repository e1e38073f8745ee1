# The timeout of a write-back dropped a file whose upload was only slow

**Found by** a model that read the log of `TestManyWritersShareWriteMemory`, which had failed once on a starved machine.

**How it showed.** Dozens of rewrites were open for 10 s, so their write-backs began together. Three logged `upload: context canceled` after 10 s more, while other uploads went on, and their buffers were dropped.

**Cause.** The end of a background task's timeout cancelled the upload, and a streamed buffer has no other copy. Nobody was waiting for that task.

**Fix.** The timeout ends only the wait, as it did for a reader, and the write-back is repeated. The uploader has its own rule for a store that makes no progress, and a writer that gives up still cancels it.

**Cost.** In an outage the memory of such a buffer can stay for up to six timeouts instead of one.

**Test.** `TestTimeoutOfWriteBackKeepsUpload`.
