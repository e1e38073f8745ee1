# `rm -r` beside a writer hid its files

- **Found by:** the connector tester (a model).
- **Symptom:** `rm -r` failed, and mounts gave `ENOENT` for acknowledged files that `ls` still listed.
- **Cause:** The markers of subdirectories were deleted without a condition, after a listing that was by then old.
- **Fix:** `removeMarkers` lists again, and deletes a batch of markers only if nothing else is under them and the prefix is
  unchanged.
- **Tests:** `TestRemovalKeepsTheDirectoryOfANewFile`.
- **Scripts:** `rm_recursive_hides_new_file`.
- **Cost:** One more listing for each 1,000 keys that include a directory.
