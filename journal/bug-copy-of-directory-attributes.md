# `cp -r` into the store lost directory times, and kept S3's deletion mark

- **Found by:** a tester (a model). Scripts: `cp_recursive_loses_directory_times`, `cp_recursive_keeps_s3_deletion_mark`,
  `cp_recursive_deletes_destination_marker`.
- **Symptom:** A directory with entries had the time of the copy. One that S3 had deleted disappeared with its last old key.
- **Cause:** Each entry advances its directory's time. The merge into an existing directory kept all of its extended attributes.
- **Fix:** The times are set again at the end, and a merge removes the mark.
- **Tests:** `TestCopyKeepsTimesOfDirectoriesWithEntries`, `TestCopyRevivesDirectoryThatS3HasDeleted`.
- **Cost:** One more commit for each 128 directories.
- **Not solved:** A stored source gives [the time that was last set](bug-download-drops-times.md), so the first script's third case
  still fails. A directory without a mode gets the time of the copy.
