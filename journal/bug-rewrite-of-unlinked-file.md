# A rewrite failed with `EINVAL` after an append and an unlink

- **Found by:** the mount tester (a model). Script: `rewrite_of_unlinked_file_fails_with_einval`.
- **Symptom:** Waiters for a lock file, which its holder writes and unlinks, got `EINVAL` from `flock`. So did `fsync` of a log.
- **Cause:** The fix of bug 7 keeps others' appends by a copy, and nodes refuse a removed file as its source.
- **Fix:** The mount reads and uploads the appended bytes of a removed file.
- **Test:** `TestRewriteOfUnlinkedFileKeepsAppends`.
- **Cost:** Those bytes are transferred once more.
