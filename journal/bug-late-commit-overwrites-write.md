# A commit with an unknown outcome overwrote a later write

- **Found by** the mount tester (a model), by reading. Script: `failed_fsync_overwrites_retry`. Test: `TestLateCommitDoesNotOverwriteAcknowledgedWrite`.
- **Symptom.** `close` gave `EIO`, another descriptor on that mount wrote the same bytes and was acknowledged, and the first write then applied.
- **Cause.** An in-place commit is conditioned on the FileID alone, and can apply until its deadline.
- **Fix.** Before the file's next commit, the mount submits contradictory conditions under the ID of the undecided one. The first outcome of an ID is final, so it has then applied or never will.
- **Cost.** One more commit after an unknown outcome.
- **Rejected.** Waiting for the deadline would stop the file's writes for up to 20 s. A condition on the version would make writers of different ranges conflict.
- **Second fix.** A handover cancels every undecided commit first, and fails if one remains at its pause (`TestLateCommitDoesNotOverwriteWriteAfterHandover`). That adds a commit for each to `upgrade-mount`.
- **Third fix, for other mounts** (`TestLateCommitDoesNotOverwriteWriteOfOtherMount`). They cannot cancel a commit that they do not know. But a transaction's version never exceeds its deadline,
  however late it commits. That was 15 s ahead, and the call failed after 10 s. The deadline of a change is now 0.25 s before the end of its call, and an unknown outcome is
  not reported before that end. So whatever is written in response to the error has a later version. This assumes that the mount's estimate of log time is at most 0.25 s ahead of the leaders' clocks.
- **Fourth fix, for a crash of the worker** (`TestCommitOfCrashedWorkerDoesNotOverwriteWriteOfOtherSite`, `TestCommitOfCrashedWorkerDoesNotOverwriteWriteOfNextWorker`). The ID and deadline of each attempt are
  written to the supervisor's memory before it is sent. The next worker cancels it before it reports the crash to any caller, and before its own next commit of the file.
  The first version kept it in the descriptors' records. A model acting as tester showed that this missed the calls that were waiting at the crash, and the changes without a descriptor (`TestCallInFlightAtCrashDoesNotOverwriteLaterChange`).
- **Cost of those two.** A commit must reach the log 0.25 s before the timeout, and none starts later. The first error after such a crash takes a commit, or up to `--timeout` in an outage. No format changes.
- **Rejected for them.** `IfPrefixUnchanged` since a moment shortly after the submission would cover every case, but asks every partition. A condition of that kind on one key needs a new execution rule.
  A short deadline for each attempt would also end the time in which its outcome can be learned, so that a failover would drop writes.
- **Open.** The error comes before the deadline if the whole mount is killed (`TestCommitOfKilledMountDoesNotOverwriteLaterWrite`, expected to fail), a signal ends the call, or the call has timed out behind a commit that began after it.
  The commit can then follow a later write for up to `--timeout`. A killed mount cannot delay `ENOTCONN`, so only that new execution rule would close the first case.
