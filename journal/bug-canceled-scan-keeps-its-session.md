# A failed backup kept its scan session

- **Found by** the operations tester (a model). Script: `failed-backup-keeps-scan-slot`.
- **Symptom.** After four backups to a full disk within 30 s, the node refused the next with `ErrOverloaded`.
- **Cause.** A scan retains the blocks of open readers before it ends its session. With a canceled context it left both to a goroutine, and the process exited first.
- **Fix.** A scan that fails after its first visit does both before it returns, and waits up to 1 s for the node. Only then does it fall back to the goroutine.
- **What failed.** Doing so only for a context that was already canceled, and not waiting for the reply: 3 of 12 backups were still refused.
- **Test.** `TestCanceledScanRetainsItsReadersBeforeItReturns`.
- **Cost.** A failed `Scan` returns up to 1 s later if nodes do not answer.
- **Open,** as in 7b03bd1: backups that are interrupted before their first object leave sessions in the executors for 2 minutes (`interrupted_backup_keeps_executor_sessions`, by a tester (a model)).
  By reading, a scan's end overtakes its first request. No fix was tried, and `TestScansThatEndBeforeTheyOpenKeepNoSession` is expected to fail.
