# After a crash, a repeated write denied a commit

- **Found by** a mount tester (a model), once: the close of `.ctl` gave `ESTALE` for a committed transaction. No script.
- **Cause.** Python repeats a failed write when it closes the file, and raises the second error. The next worker answered `ESTALE`, which means "not applied".
  So it did for an `O_SYNC` write through a locked descriptor.
- **Fix.** The handle ID of `.ctl` has a marker bit, and an unknown one gives `EIO`. An `O_SYNC` commit is noted in the descriptor's record.
- **Tests.** `TestRepeatedWriteAfterWorkerCrashDoesNotDenyCommit`, `TestRepeatedSynchronousWriteAfterWorkerCrashDoesNotDenyFirst`.
- **Cost.** An old `.ctl` descriptor gives `EIO` even if its view never tried to commit.
