# `fstat` under an unrelated lock committed half of a rewrite, or failed it

- **Found by:** the regression tester (a model). Script: `unrelated_lock_fails_rewrite`.
- **Symptom:** A program took some lock during a rewrite while another site changed the file. Its next `fstat` gave `ESTALE`, or
  showed the partial content to all sites.
- **Cause:** The fix of [bug-truncation-before-lock.md](bug-truncation-before-lock.md) took each `fstat` for the read of a
  read-modify-write. stdio calls it to size its buffer.
- **Fix:** Reads and `SEEK_END` still count. `fstat` counts only before the first write.
- **What failed:** Also exempting write-only descriptors, for stdio's first `fstat`. A tester (a model) showed that a write at the
  reported size then erases a synced record (`fstat_under_lock_hides_locked_update`). The calls are the same, so both get `ESTALE`.
- **Tests:** `TestFstatUnderUnrelatedLockCommitsNoPartialRewrite`, `TestFstatUnderLockHidesNoLockedUpdate`. The first script was not
  kept, and was not run again.
- **Cost:** After the first write `fstat` reports the size of the caller's own rewrite, which is ordered at its commit (bug 7).
