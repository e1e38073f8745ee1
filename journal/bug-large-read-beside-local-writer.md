# A large read mixed two commits beside a local writer

- **Found by:** the history tester (a model).
- **Symptom:** 12% of the `pread` calls of 4 MiB had parts of two remote commits while a process on the same mount appended.
- **Cause:** The fix of [bug 16](bug-16-reads-mix-versions.md) kept the first request's version only while the same write buffer
  existed, and the writer's commit could come between two requests.
- **Fix:** A call that the kernel may split first commits the buffered appends and in-place writes, so it continues on a
  committed version. The first attempt did so only for requests of 1 MiB and refused the rest of other calls; the consensus
  tester (a model) showed that this shortened `preadv` and `sendfile`.
- **Tests:** `TestSplitReadBesideLocalWriterReturnsOneCommit`, `TestSplitReadOfBufferedWritesIsNotShort`.
- **Scripts:** `large_read_beside_local_append_mixes_commits`, `vectored_read_after_write_is_short`.
- **Cost:** While a mount has buffered writes of a file, each read inspects its caller, and such a call waits for one commit.
