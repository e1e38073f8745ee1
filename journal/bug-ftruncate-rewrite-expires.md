# The old TTL deleted an acknowledged rewrite that began with ftruncate

- **Found by** two models acting as testers. A process called `ftruncate(0)` and `write` before a file's deadline, and `fsync` after it. Every call returned 0, and the file was gone.
- **Cause.** Only a rewrite that began with `O_TRUNC` was refused when its file had been deleted under a TTL. This one followed the file into the removed area.
- **Fix.** Every rewrite gets `ESTALE` then, unless the file was already deleted at its truncation.
- **Cost.** As with `O_TRUNC`, an unlink of a file with a TTL during its rewrite gives `ESTALE` too, because the record does not tell it from an expiry.
- **Test.** `TestRewriteAfterFtruncateFailsIfTheOldTTLEndsBeforeItsCommit`.
