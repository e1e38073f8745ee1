# Data committed long after its fsync had failed

- **Found by** the mount tester (a model). Scripts: `failed_fsync_commits_much_later`.
- **Symptom.** After an outage the data overwrote a newer acknowledged write.
- **Cause.** An `fsync` or `close` whose wait for the write-back ended left the write buffer in place.
- **Fix.** Such a call cancels the write-back and marks the buffer, which the next holder of the mutex drops.
- **Tests.** `TestKilledCallDropsWriteBuffer`.
- **Cost and limits.** The buffered writes of other descriptors of the file are dropped too, and reported.
