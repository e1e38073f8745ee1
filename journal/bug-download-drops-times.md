# `cp -r` dropped the times of directories and links

- **Found by:** the connector tester (a model).
- **Symptom:** Downloaded directories and symbolic links had the time of the copy.
- **Cause:** Only regular files got their time.
- **Fix:** `setModifyTime` sets it without following a link, for directories after their entries.
- **Tests:** `TestDownloadKeepsTimesOfDirectoriesAndLinks`.
- **Scripts:** `cp_recursive_drops_times`.
- **Not solved:** A directory gets the time that was last set on it, not that of its latest entry, which would ask every
  partition.
