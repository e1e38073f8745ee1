# `cp -r` gave a directory another time than a mount shows

- **Found by:** a tester (a model). Script: the third case of `cp_recursive_loses_directory_times`.
- **Symptom:** The copy of a stored directory had the time that was last set on it, or without a mode the time of the copy.
- **Cause:** The copy took the time from the marker, which a new entry does not change. It skipped markers without a mode, because a later
  change would have replaced their S3 ETag.
- **Fix:** The copy reads the sources' times with `GetDirectoryTimes`, and sets them with the restore's mutation, which keeps the ETag.
- **Tests:** `TestCopyHasTimeOfLatestEntryOfStoredDirectory`, `TestCopyKeepsTimeOfDirectoryWithoutMode`.
- **Cost:** For each 128 directories, one request to every partition and one read of the new markers.
- **Regression:** The new mtime looked like a touch, and hid the copy's `x-amz-meta-mtime`. A tester (a model) showed it with
  `copy_drops_mtime_metadata_of_directory`. The mutation now moves the content record's time too (`TestDescriptionsOfCopiedDirectoryOutlastItsNewTime`).
