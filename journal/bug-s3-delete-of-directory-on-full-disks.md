# With full disks, S3 cannot delete a directory that has a mode

- **Found by:** the clients tester (a model).
- **Symptom:** `DeleteObject` of a directory from `mkdir` or `cp -r` gets 507. So does a `DeleteObjects` with more such directories than files, which deletes nothing.
  Commit 7b03bd1 does the same. The files can be deleted without the directories.
- **Cause:** S3 replaces the marker by one with the attribute `s3.deleted`, and `GetSpaceUse` counts that `Put` as a copy.
- **Fix:** `GetSpaceUse` counts nothing for an empty `Put` of a present directory with only that attribute.
- **Tests:** `TestDirectoryWithModeIsDeletedOnFullDisks` and `TestSpaceUseOfEachKindOfWrite`.
- **Cost:** Full disks accept the attribute's 10 bytes once for each directory.
- **Scripts:** `s3_delete_of_directory_fails_on_full_disks`.
- **Rejected:** A marker without the attribute stays an S3 object. One without its mode would open a private directory.
