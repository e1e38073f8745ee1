# Long, deep keys made a verified backup impossible to restore

- **Found by** a model acting as tester. With 100 keys of 3,900 bytes and 61 slashes, every restore failed on the cost limit of a transaction.
- **Cause.** Batches were bounded by count and bytes, and the cost also counts every parent directory. Snapshot restores had the same bounds.
- **Fix.** Every batch of a restore that gets `ErrTooLarge` is committed in halves, in order, down to one key (`clientcore.SplitOnTooLarge`).
- **Cost.** One refused attempt for each halving.
- **Test.** `TestRestoreOfDeepKeysStaysWithinTheCostLimit`. The two tests with random trees refuse every transaction with two keys.
