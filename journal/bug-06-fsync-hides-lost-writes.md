# fsync returned 0 for dropped writes

- **Found by** the mount tester (a model). Scripts: `fsync_on_other_descriptor_hides_lost_writes`, `postgresql_loses_commits_after_outage`, `fsync_after_worker_crash_hides_lost_writes`.
- **Symptom.** PostgreSQL lost committed rows after an outage, with no error.
- **Cause.** A loss was kept by open descriptors only, and counted as reported after any failed write or close.
- **Fix.** The loss belongs to the FileID, as with errseq, and only an `fsync` reports it. A table in the memory of the supervisor lists the files that are dirty or have an unreported loss. `fsync` also commits the rewrites of other descriptors.
- **Tests.** `TestEveryDescriptorReportsFailedWriteBack`, `TestLossOutlivesLastCloseAndWorkerCrashes`, `TestFsyncCommitsRewriteOfOtherDescriptor`.
- **Cost and limits.** A streamed write (1 MiB or more) is still dropped, and reported, when its upload fails. Beyond 262,144 files with unreported losses, the mount forgets one and logs an error.
- **A second cause,** found by a tester (a model) with `fsync_misses_second_state_of_file`. A pending file that ended inside a write, read or `fstat` kept a write buffer of its own, which `fsync` on other descriptors missed. Those calls now end with `mergeAndUnlock`, at the cost of one commit (`TestDescriptorsShareWritesAfterCreatorJoinsFile`, `TestDescriptorsShareWritesAfterCommitInMiddleOfRewrite`).
