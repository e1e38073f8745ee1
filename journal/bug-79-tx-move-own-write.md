# Move of a key that the same Tx wrote never committed

- **Found by:** the client tester (a model).
- **Symptom:** It conflicted until the timeout or, for an empty value, committed a placeholder generation and time.
- **Cause:** `CopyOf` made `UncommittedVersion` a condition, and `Move` copied the other placeholders, among them a FileID that
  was the same in every transaction.
- **Fix:** `Tx.Apply` substitutes the content that the read returned. Buffered reads report real times, and give a new object its
  FileID. If the Tx has read two uncommitted states of the key, a copy cannot name one, and the commit fails with `ErrInvalid`.
- **Tests:** `TestTxMovesItsOwnWrite`.
- **Scripts:** `tx_move_own_write`.
- **Cost:** Such a copy sends the bytes again.
