# A restore dropped `x-amz-meta-mtime` of a directory after a `chmod`

- **Found by:** the operations tester (a model). Script: `restore_drops_mtime_metadata_of_changed_directory`.
- **Symptom:** HEAD showed the metadata before the backup, and omitted it after the restore.
- **Cause:** A backup gives a marker the mtime that a mount shows. Once the content record no longer applies, S3 takes another mtime for a touch.
- **Fix:** The backup moves the record's time with the mtime, if the bytes are unchanged.
- **Test:** `TestDescriptionsOfChangedDirectoryOutlastItsNewTimes`.
