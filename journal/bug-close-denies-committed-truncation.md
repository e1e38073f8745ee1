# close denied a truncation that a lock call had committed

- **Found by** the mount tester (a model). Script: `close_denies_truncation_committed_by_lock`.
- **Symptom.** After `open(O_TRUNC)`, `flock`, `write` and an outage, `close` gave `EHOSTUNREACH`, and the file was empty.
- **Cause.** Only descriptors that had written were marked as having an unacknowledged commit.
- **Fix.** So is one whose `open` erased content. Its error is then `EIO`.
- **Test.** `TestCloseDoesNotDenyTruncationThatLockCallCommitted`.
- **Cost.** None.
