# Range reads after a `Patch` made a small transaction too large

- **Found by:** the clients tester (a model).
- **Symptom:** An `Update` that patched one byte of a 6 MiB object and read the result in ranges of 64 KiB got `ErrTooLarge`. Commit 7b03bd1 had one condition on the version.
- **Cause:** Each range of a mutated key added an `IfBytes` condition with its bytes, even beside a condition on the version.
- **Fix:** Such a range is conditioned on the version if the `Tx` already has that condition, or after 1 MiB of such ranges. Each counts at least 256 bytes.
- **Tests:** `TestRangesAfterPatchStayWithinTransactionLimits`.
- **Scripts:** `tx_range_reads_after_patch_too_large`.
- **Cost:** Past that bound, the transaction conflicts with any write of the key, as in 7b03bd1. Ranges of keys without mutations are unchanged.
- **What failed:** Nothing.
