# `get` onto a mount committed a mixture of two versions

- **Found by** a model acting as tester, in [an unreleased fix](bug-get-damages-file-on-full-disk.md).
- **Symptom.** With a target that a rename cannot replace, a reader in another site got the old start and the new end in 37 of 824 reads.
- **Cause.** `get` wrote in place and called `fsync` in between. A mount commits only a rewrite atomically.
- **Fix.** On FUSE, `get` opens the target with `O_TRUNC` again. The test is the file system's magic number, which needs no mount table and also holds for a bind mount or virtiofs.
- **Cost.** On other FUSE file systems, a full disk can still damage such a target. The error says so.
- **Test.** `TestOutputFileOnAMountChangesInOneCommit`.
