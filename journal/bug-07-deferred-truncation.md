# A deferred truncation erased acknowledged appends

- **Found by** the mount tester (a model). Scripts: `deferred_truncate_erases_acknowledged_appends`.
- **Symptom.** Closing a truncated log erased the records that another site had synced since.
- **Cause.** The replacement was conditioned on the FileID alone.
- **Fix.** `ftruncate` commits at once on an `O_APPEND` descriptor or to a size above zero. Other truncations are conditioned on the truncated version. After a conflict, appended bytes are kept, the replacement with the later write stays, and an in-place write gives `ESTALE`. Merging in-place writes was rejected, because a comparison misses written bytes that equal the old ones.
- **Tests.** `TestTruncationKeepsLaterAppends` and the others in `replacement_test.go`.
- **Cost and limits.** An `O_TRUNC` open reads the old content or layout. A new `O_TRUNC` file still replaces one that another site created meanwhile in one commit, even by an append, or within 1 s.
