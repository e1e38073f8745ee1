# An unlock dropped appends and returned 0

- **Found by** a model acting as tester. The disks were full during an unlock, and the next holder missed the previous one's append to another file.
- **Cause.** An error of `CommitWrites` keeps the lock, so the function discarded the error of a commit that had dropped its buffer.
- **Fix.** The drop is recorded on the lock's holder. The unlock frees the lock and fails with `EIO`.
- **Test.** `TestUnlockReportsDroppedWrites`.
- **Cost.** None.
