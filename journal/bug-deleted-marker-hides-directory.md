# Deleting a directory's marker hides its files from mounts

- **Found by:** the operations tester (a model).
- **Symptom:** After the Go client deletes `a/b/`, a mount gives `ENOENT` for `a/b/file`, which the client and S3 still read.
- **Cause:** A mount looks a directory up by its marker, and `Delete` removes any key.
- **Fix:** Only in part: `tierstore rm -r` deletes directories after their entries, so that a failure leaves no such state.
- **Tests:** `TestFailedRemovalKeepsTheDirectoriesOfRemainingFiles`; `TestDirectoryOfAnExistingKeyOutlastsDelete` is an expected
  failure.
- **Scripts:** `deleted_marker_hides_directory`.
- **Not solved:** The Go client can still do it; a put of `a/b/` undoes it. A refusal would break programs that delete the keys of
  a listing in order, and a listing for each failed lookup would ask every partition.
