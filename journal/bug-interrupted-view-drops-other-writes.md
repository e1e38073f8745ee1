# A signal to a reader in a view dropped another process's writes

- **Found by** the mount tester (a model). Script: `interrupted_view_drops_other_writes`.
- **Symptom.** `timeout 0.2 stat .txn/T/FILE` during a stall of 2 s made the `fsync` of FILE's writer fail, and its unacknowledged data was dropped.
- **Cause.** The lookup committed the writer's buffer under the context of its own request. A cancelled commit has an unknown outcome, or aborts its upload. `fsync` of a directory did the same to new logs.
- **Fix.** Both commit in a background task with its own timeout, and a signal ends only the wait.
- **Test.** `TestKilledCallerDropsNoWritesOfOtherProcess`.
- **Cost.** One goroutine for each such commit.
- **What failed.** A test whose commits were refused as unavailable passed without the fix, because that outcome is known.
- **Limit.** Renames, lock calls, direct commits and some opens still commit other descriptors' writes under their own context. The writer's `fsync` or `close` reports the loss.
