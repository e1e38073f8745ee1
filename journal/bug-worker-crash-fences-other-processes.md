# After a crash of the worker, no process on the mount could use a SQLite database

- **Found by** the mount tester (a model). Script: `crash_makes_sqlite_unusable`.
- **Symptom.** A connection that an exited thread had opened held a lock at the crash. Until its close, every process got `ENOLCK` from reads and writes of the database.
- **Cause.** A descriptor's record had only the opener's thread. Without that thread no description could be compared, so each process with a descriptor of the file counted as the holder.
- **Fix.** The record also has the process that took the lock, and whether its locks can be inherited. The holder is then identified as after a pause.
- **Test.** `TestWorkerCrashFencesOnlyHolderWhoseOpenerThreadHasExited`, which also requires that the holder stays fenced.
- **Cost.** 8 bytes in each record. The handover format is unchanged, so a lock that predates an upgrade, and is lost in a crash, is still identified by its opener alone.
- **A regression.** Another lost descriptor of the file was taken for that of a `flock`, which [a later fix](bug-detached-job-is-not-fenced.md) removes.
- **What failed.** The first test took its new lock without blocking, and got `EAGAIN` while the crashed worker's session lasted.
