# `warmup` loaded the caches of another site

- **Found by** a reviewer (a model) of [a test's change](bug-repair-test-fails-on-suspected-home.md).
- **Symptom.** With pauses of 300 ms of the whole site, the command exited with 0, and up to 700 of 1,000 objects were cached only elsewhere.
- **Cause.** Its client failed over like any other.
- **Fix.** The command's client knows only the nodes of its site. Under the same pauses, 0 of 11 warmups were incomplete, against 4 of 5.
- **Test.** `TestWarmupDoesNotFailOverToOtherSite`.
- **Cost.** The command fails while its site is down.
