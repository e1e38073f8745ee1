# Add after a Put of stored bytes never committed

- **Found by:** the client tester (a model).
- **Symptom:** The commit ended in `ErrUnknownOutcome` on every attempt.
- **Cause:** An executor needs a counter's bytes inline, and hints cover only what the key held before the transaction.
- **Fix:** After a stale submission, the node makes the first 32 bytes inline in each value that a later `Add` may read.
- **Tests:** `TestAddReadsStoredBytesOfItsTransaction`.
- **Scripts:** `add_after_stored_copy`.
