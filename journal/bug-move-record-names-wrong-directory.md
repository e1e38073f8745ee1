# Concurrent renames into a new directory lost descriptors

- **Found by:** the history tester (a model).
- **Symptom:** After goroutines had renamed files into a new directory, `mv` of that directory gave their descriptors `ESTALE`.
- **Cause:** A move record took a directory that was absent before the commit for one that this commit creates, and derived its
  FileID from the wrong version. The same happened to a directory that the transaction itself moved.
- **Fix:** `Commit` adds a condition on the identity of each ancestor, and repeats itself when one fails. A moved ancestor keeps
  its own FileID.
- **Tests:** `TestMoveRecordNamesDirectoryThatAnotherClientCreates`, `TestMoveRecordNamesDirectoryThatMovesWithIt`.
- **Scripts:** `concurrent_renames_into_new_directory_lose_descriptors`.
- **Cost:** One more commit for a move that loses the race.
- **Not solved:** A transaction at the limit of operations has no room for the conditions.
