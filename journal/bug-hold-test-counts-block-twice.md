# A test of holds counted one deleted block too many

- **Found by** a developer (a model). `TestHoldKeepsOnlyTheBlocksOfItsSnapshot` failed 6 of 100 times on a busy machine, and 1 of 300 times at 7b03bd1 under short pauses.
- **Cause,** by reading. The test collects milliseconds after it writes, while the holders still check the new block. A repair can then restore a copy that the sweep
  has just deleted, and the next collection deletes it again. That loses and leaks nothing.
- **Fix.** The test runs without reconciliation, as the tests of retention do. Its assertions are unchanged, and it passed 300 times under the same pauses, which is too few to prove the cause.
- **Correction.** Commit d8a4198 described that fix but did not contain it. A later commit made it, after a second reading confirmed the race: a holder that has
  deleted its copy accepts another's offer of the block, and `repairBlock` notices a cancellation only before its fetch.
- **What remains,** by reading. A write that falls back to other nodes returns before its late copy is stored. If that copy arrives after a collection has listed the
  copies, its block also counts twice. That has not been observed.
- **Measured** with SIGSTOP for 30 to 250 ms after every 3 to 40 ms of running: 6 of 178 runs failed with reconciliation, and 0 of 208 without it.
