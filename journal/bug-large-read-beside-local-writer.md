# A large read mixed two commits beside a local writer

- **Found by:** the history tester (a model).
- **Symptom:** 12% of the `pread` calls of 4 MiB had parts of two remote commits while a process on the same mount appended.
- **Cause:** The fix of [bug 16](bug-16-reads-mix-versions.md) kept the first request's version only while the same write buffer
  existed, and the writer's commit could come between two requests.
- **Fix:** A request of the largest size first commits the buffered appends and in-place writes, so its call continues on a
  committed version. A smaller request of a split call (over 256 small buffers) gets `ESTALE` if the buffer has gone.
- **Tests:** `TestSplitReadBesideLocalWriterReturnsOneCommit`.
- **Scripts:** `large_read_beside_local_append_mixes_commits`.
- **Cost:** A read of 1 MiB or more waits for one commit if its mount has buffered writes of the file.
