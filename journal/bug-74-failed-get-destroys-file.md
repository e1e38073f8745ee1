# A failed get destroyed its target

- **Found by:** the client tester (a model).
- **Symptom:** After an outage, FILE had the first 256 KiB of the object.
- **Cause:** `get` truncated FILE before it had the content.
- **Fix:** It writes a temporary file and renames it, keeping the owner, the permissions and symbolic links. `put` also ends on a
  signal while its input blocks.
- **Tests:** `TestOutputFileChangesOnlyOnSuccess`, `TestCancellationInterruptsBlockedInput`.
- **Scripts:** `get_failure_truncates_target`.
- **Cost:** Disk space for both versions.
- **Later:** [A file that a rename cannot replace](bug-get-damages-file-on-full-disk.md) survives a lack of space too.
