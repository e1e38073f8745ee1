# A commit with an unknown outcome overwrote a later one, if either was a transaction

- **Found by:** the regression tester (a model). Script: `late_commit_overwrites_write_across_view`.
- **Symptom:** A write whose `fsync` had failed with `EIO` applied after a view of the same mount had committed the file, and the reverse.
- **Cause:** Only the commits of descriptors were recorded and cancelled, and only if they named a single key.
- **Fix:** The mount records each such commit under the keys that it changes, and cancels it before the next commit to one of them. A
  cancellation on one key suffices: its partition answers the late transaction with the earlier outcome, which overrules the other verdicts.
- **Tests:** `TestLateCommitDoesNotOverwriteTransaction`, `TestLateTransactionDoesNotOverwriteAcknowledgedWrite`,
  `TestI7ConflictInOnePartitionIsFinalInAll`.
- **Cost:** After an unknown outcome, the next commit to one of its keys waits for one more commit.
- **Replaced:** Cancelling all undecided commits before each transaction made it wait for those of unrelated files, one after another.
- **Gaps in the fix:** A tester (a model) showed that calls without a commit did not cancel (`late_commit_undoes_later_call`): a
  `chmod` to the current mode, a direct removal of an absent file, and an `open` for writing, whose file a late unlink then removed.
  Tests: `TestLateCommitDoesNotUndoCallThatChangedNothing`, `TestLateUnlinkDoesNotRemoveFileOpenedForWriting`.
