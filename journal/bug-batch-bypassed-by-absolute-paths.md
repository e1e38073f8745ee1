# Absolute paths bypassed a `batch` without `CAP_SYS_ADMIN`

- **Found by** a model, while it wrote [batch-paths.md](batch-paths.md). Such a command's changes by absolute paths committed at once, even if the batch then failed.
- **Cause.** Without a mount namespace, only the working directory leads into the view.
- **Fix.** The mount records the process that creates such a view. A change of the volume by one of its descendants gets `EROFS`.
  A file that one opens for reading there becomes a condition, so that `tar -xf /mnt/store/fares.tar` still works.
- **Rejected by reasoning.** Landlock needs a list of everything else that may be written.
- **What failed.** The refusal first failed the view too. A tester (a model) showed that Python then failed every batch by its attempt to create `__pycache__`.
- **Cost.** While such a view exists, each open and each change of a name or attribute in the volume reads `/proc` once for each ancestor of its caller.
- **Test.** `TestBatchCommitsNoPathOfItsView`.
- **Remains.** The mount cannot recognize a compressed or encoded copy of the temporary path. It does not know a process that has left the tree of `batch`, nor any after a crash of the worker, which fails the view.
