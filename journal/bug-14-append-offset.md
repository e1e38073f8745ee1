# A split append, and a wrong offset after an append

- **Found by** the histories and mount testers (models). Scripts: `synchronous_append_is_split`, `offset_after_append_is_wrong`.
- **Symptom.** Appends of 1 MiB with `O_SYNC` were interleaved. Under an exclusive lock, `lseek(SEEK_CUR)` after an append gave another record's offset.
- **Cause.** The kernel splits a write after 256 pages, and computes an append's offset from its cached size.
- **Fix.** `collectAppend` keeps the parts of a call out of the write buffer until the last (mount-writes.md). The grant of a lock refreshes the cached size of that file.
- **Tests.** `TestSplitAppendStaysWhole`, `TestLockSetsTheAppendOffset`.
- **Cost.** A lock on a file that has an `O_APPEND` descriptor reads its record: one round trip inside the site.
- **Still open** without a lock on the file itself (`TestAppendOffsetFollowsRemoteTruncationWithoutLock`). The kernel fixes the offset before it sends the write, the reply has only a count, and `SEEK_CUR` sends no request. Refreshing every log of a process at each lock was rejected, because its cost has no bound.
