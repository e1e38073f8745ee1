# A reader never reached the end of a log that its mount appended to

- **Found by** a tester (a model). Script: `cat_of_busy_log_never_ends`.
- **Symptom.** `cat` of a small log took 6 s to over 20 s beside a local writer of 100 lines/s.
- **Cause.** A read at the end commits the buffered appends. The writer queued during that commit and preceded the next read, which had another append to commit.
- **Fix.** A write that has waited for a read's commit waits 10 ms more, without the mutex.
- **Test.** `TestReaderReachesEndOfLogThatItsMountAppendsTo`.
- **Cost and limits.** Those 10 ms. A reader that needs longer between two calls still chases the writer.
- **Rejected.** Returning the end of the file without the commit would hide a write that had returned.
