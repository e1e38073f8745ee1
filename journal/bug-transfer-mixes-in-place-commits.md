# One transfer mixed two in-place commits

- **Found by** a tester of other fixes (a model). Scripts: `concurrent_sendfile_mixes_commits`, `sendfile_across_worker_crash_mixes_commits`.
- **Symptom.** In up to 2% of first transfers, 4 to 64 KiB were of one commit and the rest of a later one.
- **Cause.** Only direct reads kept the version of their call. A call that began on another descriptor's pages had none, and page reads ignored it.
- **Fix.** The former continues on the version of the node's latest pages, and the latter on that of the thread's earlier request.
- **Tests.** `TestTransferOnSharedPagesReturnsOneVersion`, `TestFirstTransferAcrossWorkerCrashReturnsOneVersion`. In one run each, the first script then mixed 0 of
  784 calls, and the second 1 of 1,722.
- **Cost.** None measured.
- **Open.** The kernel does not say which pages a call has used, so the choice is wrong if a third transfer has read a later version meanwhile
  (`TestTransferOnSharedPagesIgnoresPagesOfLaterVersion`). That probably explains the remaining case, since a new worker shares nodes again until its first transfer.
  An error there would become a short count, which a single call's user takes for the whole.

`TestCallAcrossWorkerCrashReadsOneVersion` failed 2 of 150 times under load, because the crash hit a request in flight and the call was short. Its first
transfer now waits for the stall that it assumed, and passed 300 times. A reviewer (a model) objected to that wait in the shared helper, so the other transfers do without it.

The mechanism was replaced later, which settled what is open above: [mount-inodes-and-passes.md](mount-inodes-and-passes.md).
