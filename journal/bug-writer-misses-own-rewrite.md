# A writer, or its forked child, read the old content of its rewrite

- **Found by** the mount tester (a model). Script: `writer_reads_old_content_of_own_rewrite`.
- **Cause.** The rewrite knew only its opening thread, which may exit. A child counted only after it had closed a descriptor, as `exec` does.
- **Fix.** The rewrite records the process. A descendant also counts if it shares a description of the file with that.
- **Tests.** `TestProcessSeesRewriteOfItsExitedThread`, `TestForkedChildSeesRewrite`.
- **Cost.** One read of `/proc` per rewrite, and the caller's ancestry for another process's `open` or `stat` meanwhile.
