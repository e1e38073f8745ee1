# `get` damaged a file that it could not replace by a rename

- **Found by** a model that read the limits in the journal.
- **Symptom.** On a full disk, a target with a hard link or another owner, or a mount point, kept neither version.
- **Cause.** `get` truncated it, and then copied the temporary file into it.
- **Fix.** It allocates the holes and writes the part beyond the old size first. After an error it truncates to the old size. Only then does it overwrite the old bytes.
  [On FUSE](bug-get-commits-mixture-on-mount.md) it still truncates first.
- **Cost.** One `fsync` if the file grows.
- **Limit.** A device error, a kill, or a full copy-on-write file system during that last step still leaves a mixture. No call replaces the content of an inode atomically. The error says so.
- **Test.** `TestOutputFileThatCannotGrowKeepsItsContent`, and for the limit the expected failure `TestOutputFileKeepsItsContentIfTheLastStepFails`.
