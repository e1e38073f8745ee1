# tail -f exits after a truncation

- **Found by** the mount tester (a model). Script: `tail_exits_after_copytruncate`.
- **Symptom.** `ESTALE`, if the log is emptied and outgrows its old size between two polls.
- **Cause.** A truncation to 0 starts a new generation, like a rewrite, and a read that continues a pass in another generation is refused.
- **Tried.** Allowing it after the reader has found the end, if the file was written in place since. The script still failed, probably because `tail`
  stops at the size without reading the end. Allowing it for such a reader too would append a part of a shell's `>` output to the old content
  for any reader that pauses. The attempt was removed.
- **Test.** `TestReaderAtEndFollowsTruncatedLog` is expected to fail.

The mechanism was replaced later, which settled what is open above: [mount-inodes-and-passes.md](mount-inodes-and-passes.md).
