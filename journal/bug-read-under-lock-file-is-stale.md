# A read under a lock file returned replaced content

- **Found by** the mount tester (a model). Script: `read_under_lock_file_is_stale`.
- **Symptom.** A seat was sold twice. The holder read the next record through an open descriptor, and missed the previous holder's rewrite.
- **Cause.** Only a lock call on the same descriptor ended a pass, which otherwise stays on its content for a second.
- **Fix.** Before a pass continues on replaced content, the mount asks whether the caller's process group has taken a lock since the last read. The read then gets `ESTALE`.
- **Tests.** `TestLockOfOtherFileEndsPass`, `TestLockOfOtherFileEndsPassOfSingleThread`.
- **Cost.** Such a read also fails if the lock is unrelated to the file (`unrelated_lock_fails_reader_of_replaced_file`, `TestLockOfOtherJobKeepsPass`).
- **Open.** Transfers, and `read` of a read-only descriptor in a process with several threads (`TestLockOfOtherFileEndsSequentialPassOfThreads`).
  The mount cannot tell these from a server that loads a file while another thread locks something else, as the fault tests' application does.
  Comparing threads does not help, because Go and Node move one task between them.

The mechanism was replaced later, which settled what is open above: [mount-inodes-and-passes.md](mount-inodes-and-passes.md).
