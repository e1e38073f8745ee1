# A commit with an unknown outcome overwrote a later write

- **Found by** the mount tester (a model), by reading. Script: `failed_fsync_overwrites_retry`. Test: `TestLateCommitDoesNotOverwriteAcknowledgedWrite`.
- **Symptom.** `close` gave `EIO`, another descriptor on that mount wrote the same bytes and was acknowledged, and the first write then applied.
- **Cause.** An in-place commit is conditioned on the FileID alone, and can apply until its deadline.
- **Fix.** Before the file's next commit, the mount submits contradictory conditions under the ID of the undecided one. The first outcome of an ID is final, so it has then applied or never will.
- **Cost.** One more commit after an unknown outcome.
- **Rejected.** Waiting for the deadline would stop the file's writes for up to 20 s. A condition on the version would make writers of different ranges conflict.
- **Second fix.** A handover cancels every undecided commit first, and fails if one remains at its pause (`TestLateCommitDoesNotOverwriteWriteAfterHandover`). That adds a commit for each to `upgrade-mount`.
- **Why other mounts stay exposed** (`TestLateCommitDoesNotOverwriteWriteOfOtherMount`, expected to fail). A mount that gets no answer cannot cancel either, and nobody else knows the commit.
  It could only withhold `EIO` for those 20 s, beyond its `--timeout`, and not even that from a caller that is killed or whose worker crashes.
- **Limits.** Other mounts, a restarted worker, and commits under a lock do not cancel it. They have the documented 20 s, and a lock passes on only after its session is fenced.
