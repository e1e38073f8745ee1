# A failed `fsync` overwrote a later transaction of the same mount

- **Found by:** the regression tester (a model).
- **Symptom:** A write whose `fsync` had failed with `EIO` applied after a view had committed the file.
- **Cause:** Only the commits of descriptors cancelled an earlier commit with an unknown outcome.
- **Fix:** A view that writes and a direct commit first cancel all of the mount's undecided commits.
- **Tests:** `TestLateCommitDoesNotOverwriteTransaction`.
- **Scripts:** `late_commit_overwrites_write_across_view`.
- **Cost:** After an unknown outcome, the next transaction waits for one cancellation for each affected file.
- **Not solved:** The reverse order: a transaction with an unknown outcome is not recorded, so it can apply over a later write
  within its 20 s. `TestLateTransactionDoesNotOverwriteAcknowledgedWrite` is an expected failure. No fix was attempted.
