# A detached job committed under a lost lock

- **Found by** a tester (a model) who tried to break [an earlier fix](bug-worker-crash-fences-other-processes.md). Script: `former_holder_is_not_fenced`.
- **Symptom.** A launcher took a `flock`, passed it to a job that was not its descendant, and kept only another descriptor of the file. After a crash or pause, the job overwrote the next holder's write.
- **Cause.** The mount concludes that a process has kept the lock's description if it has more descriptions than the other opens account for. It knew nothing of the opens that a crash had lost, or of those with `O_PATH`.
- **Fix.** Lost descriptors count as opens, and descriptors of `O_PATH` are ignored.
- **Tests.** `TestWorkerCrashFencesJobWhoseLauncherHasOtherLostDescriptor` and `TestLostLockFencesJobWhoseLauncherHasPathDescriptor`.
- **Cost.** Beside a lost `flock`, another lost descriptor whose opener has exited can fail the commits of every process that has the file open.
- **Open.** The job can still read if an exited thread opened the second descriptor, as in 7b03bd1. The mount cannot tell that open from a reader's that [awaits its release](bug-lost-lock-fails-other-readers.md).
  It would need the opener's process ID, which was not built. `TestLostLockFailsReadOfJobWhoseLauncherHasOtherDescriptor` is expected to fail.

## What another tester (a model) found

The fix stays, since it fences at least five more of 58 kinds of holder. No fix was tried for these, and each test is expected to fail.

| Script | Symptom | Cause, by reading | Test |
| --- | --- | --- | --- |
| `job_commits_under_lost_lock` | While the launcher opens and closes the file in a loop, 1 to 9 of 1,300 commits of the job succeed. It predates the fix | A description is released between the listing of descriptors and that of the openers, and then counts as the lock's | `TestSearchFindsHolderWhileLauncherClosesOtherDescriptor` |
| `job_reads_under_lost_lock` | So do 1.2% of its reads, and 0.17% without the repeated search of a read. Commit 7b03bd1 checked no read | The same | The same |
| `bystander_fenced` | The cost above | The same rule as after a pause | `TestWorkerCrashFencesNoProcessBesideTwoHolders` |
| `upgrade_after_crash_breaks_sqlite` | New processes cannot use the database until the former holder closes it | The handover omits the locker | `TestUpgradeAfterWorkerCrashFencesOnlyHolder` |
