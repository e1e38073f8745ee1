# After a restart of an idle cluster, a window refused times at which it had served

- **Found by** a model acting as tester. `--at` refused every time from 10 s before the last write until the restart.
- **Cause.** A restart sets log time back to the last batch, and nothing advanced an idle log.
- **Fix.** While there is a window, a node appends a batch after 2 s without one.
- **Cost.** One empty batch every 2 s in an idle cluster with a window.
- **Test.** `TestIdleLogAdvancesWhileThereIsAWindow`.
