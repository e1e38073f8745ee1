# `Tx.GetRange` after a `Patch` read the whole object

- **Found by:** the store tester (a model). Script: `tx_range_after_patch_reads_whole_object`.
- **Symptom:** A transaction that read and patched one seat after another conflicted with any other seat, and gave `ErrTooLarge` on 3 GiB.
- **Cause:** A read of a mutated key fetched the whole committed object, to evaluate the mutations on it, and conditioned on its version.
- **Fix:** No mutation shifts committed bytes, so `GetRange` and `Stat` read only their range, with their usual condition. One placeholder extent
  stands for the rest. A copy of the result, or a condition on its version, adds the condition on the committed version.
- **Tests:** `TestRangeAfterPatchConditionsOnlyOnItsBytes`, `TestRangeAndCopyOfOwnWritesMatchTheCommit`.
- **Cost:** `NewReader` of such a partial result fetches the committed ranges at its first read, and gives `ErrExpired` if the key was replaced
  by then. In the first fix it always failed, which a tester (a model) showed with `reader_of_patched_tx_object_fails`.
