# The Go client's `Delete` made a directory that S3 had deleted an S3 object again

- **Found by:** the clients tester (a model).
- **Symptom:** S3 deleted a directory with a mode and one key, and HEAD gave 404. After the Go client's `Delete` of it, HEAD gave 200, and `DeleteBucket` later gave 409.
- **Cause:** The marker that `Commit` keeps for the remaining keys had the mode, but not the attribute `s3.deleted`.
- **Fix:** A kept marker retains that attribute. A plain `Delete` keeps the attributes under a condition on the version, which full disks accept.
- **Tests:** `TestClientDeleteKeepsDirectoryDeletedForS3`.
- **Scripts:** `delete_revives_s3_directory`.
- **Cost:** Full disks refuse a `Move` of such a marker while it has keys. A marker with a mode that only the Go client has deleted stays an S3 object while it is kept.
- **Rejected:** Setting the attribute on every kept marker with a mode, because full disks refused it [at the time](bug-s3-delete-of-directory-on-full-disks.md).
- **A gap,** shown by a tester (a model) with `concurrent_delete_revives_s3_directory`: S3 could set the attribute between the listing and the commit. A kept marker with a mode
  now has a condition on its version; `TestKeptMarkerRetainsConcurrentDeletionMark`.
- **A regression that stays,** since it is an explicit error and the gap was a wrong answer. Concurrent deletions of one such marker conflict: 64 took 5.2 s, and 28 of 200 got `ErrOverloaded`
  (`shared_marker_deletes_starve`, by a tester (a model)). `TestConcurrentDeletionsOfOneMarkerDoNotConflict` is expected to fail.
