# A restarted rewrite was published at 64 MiB

- **Found by** a model acting as tester. A writer streamed 2 MiB, truncated to zero and wrote 100 MiB. Other sites saw 64 MiB before its close.
- **Cause.** A buffer has one uploader, which the truncation ended. Later writes stayed in memory until the buffer was full.
- **Fix.** A truncation to zero discards the uploader, so the next writes start another.
- **Cost.** None.
- **Test.** `TestRestartedRewriteStreamsAgain`.
- **Remains.** Writes after a truncation into the uploaded range, to more than zero bytes, count as random writes.
