# A failed lock call dropped another process's writes

- **Found by** the mount tester (a model), by reading. No script.
- **Symptom.** A reader's `flock` during an overload made the writer's next `fsync` fail, although the cluster had recovered.
- **Cause.** Every lock call committed the file's write buffer or dropped it. Only an unlock must.
- **Fix.** The others keep it after a transient failure.
- **Test.** `TestFailedLockCallKeepsWritesOfOtherDescriptor`.
- **Cost.** None.
