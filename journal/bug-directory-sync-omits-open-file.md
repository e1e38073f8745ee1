# fsync of a directory does not commit a new open file (open in part)

- **Found by** the mount tester (a model). Script: `directory_fsync_omits_new_open_file`.
- **Cause.** A create without `O_EXCL` commits with the file's first `fsync` or `close`, and the mount did not handle `FSYNCDIR`. Only the name can be lost: no byte was acknowledged.
- **Fix.** `FSYNCDIR` commits the new files whose writable descriptors all append. The kernel stops sending it after one `ENOSYS`, so a
  mount that was upgraded in place may need a restart.
- **Test.** `TestSyncOfDirectoryCommitsEntryOfOpenLog`.
- **Cost.** One request to the mount for each `fsync` of a directory.
- **Open.** Any other new file is a rewrite, which others must see whole or not at all. Even a commit of its name would show an empty file whenever
  SQLite syncs the same directory. `TestSyncOfDirectoryCommitsEntryOfOpenFile` is expected to fail.
