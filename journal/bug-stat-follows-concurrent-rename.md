# stat of a path follows a concurrent rename

- **Found by** the history tester (a model). Script: `stat_returns_size_that_path_never_had`.
- **Symptom.** A view renames a file, appends to it and creates a successor. A concurrent `stat` of the old path shows the size after the append.
- **Cause.** The kernel sends `LOOKUP` and then `GETATTR`, which names the file and not the path.
- **No fix was built.** `ESTALE` would use up the kernel's one retry, so a second rename would show the same state or fail the call. The state from
  the lookup would set an old size on an inode that descriptors share.
- **Test.** `TestStatOfPathIgnoresLaterChangeOfRenamedFile` is expected to fail.

The mechanism was replaced later, which settled what is open above: [mount-inodes-and-passes.md](mount-inodes-and-passes.md).
