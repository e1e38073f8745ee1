# fsync of a directory does not commit a new open file (open)

- **Found by** the mount tester (a model). Script: `directory_fsync_omits_new_open_file`.
- **Cause.** A create without `O_EXCL` commits with the file's first `fsync` or `close`, and the mount does not handle `FSYNCDIR`. Only the name can be lost: no byte was acknowledged.
- **Not fixed.** Committing those files would show a server's other, half-written files to all sites, against the promise that a rewrite is one commit. No fix was built.
- **Test.** `TestSyncOfDirectoryCommitsEntryOfOpenFile` is expected to fail.
