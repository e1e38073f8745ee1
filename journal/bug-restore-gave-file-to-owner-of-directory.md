# A restore gave files without a mode to the later owner of their directory

- **Found by** a model acting as tester. A file from S3 or the Go client belongs to the owner of the nearest directory with a mode. When that owner had changed since the backup or snapshot,
  the new one could write the restored file.
- **Cause.** Both restores compared only what the group and others may do. `TestRestoreNeverWidensAccess` exempted the case, because the owner of a directory can replace its files anyway.
- **Fix.** `snapshot restore` gives its selection the access that it inherited if the owner above it has changed. `restore` does that for each file that would inherit another owner from a directory
  which it keeps. Root does not count as another owner. The test's exemption is gone, and it passed with 900 seeds.
- **Rejected.** A mode for the directories below the kept one: they may hold objects that the backup lacks. To give the kept directory to root: [its owner loses it](bug-restore-widened-its-destination.md).
- **Cost.** Those files have a mode from then on, so a later `chmod` of the directory does not reach them. A restore into such a directory verifies the whole backup first, for which a pipe uses `$TMPDIR`.
- **Tests.** `TestRestoredFileKeepsInheritedOwnerInKeptDirectory` and `TestSnapshotRestoreKeepsInheritedOwner`.
