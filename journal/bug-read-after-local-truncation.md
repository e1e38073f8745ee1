# A descriptor read bytes that a local truncation had erased

- **Found by** the mount tester (a model). Script: `read_after_ftruncate_returns_erased_bytes`.
- **Symptom.** Seconds after another process's uncommitted `ftruncate` to 0, a `pread` returned old bytes, and writing them back erased the new ones.
- **Cause.** The check that keeps a pass from being torn by that truncation ignored the idle time.
- **Fix.** It ends after an idle second or a lock, like any pass. A read that continues it gets `ESTALE`, which the script reports as a harness failure.
- **What failed.** Serving the new bytes there, as a local disk does, gave a slow `dd` parts of two versions (`slow_reader_mixes_local_rewrite`, by a tester of the fix, a model).
- **Test.** `TestEndedPassSeesLocalTruncation`.
- **Cost.** None measured. A truncation to 0 still counts as a rewrite, because the record does not distinguish them.
