# A test of holds counted one deleted block too many

- **Found by** a developer (a model). `TestHoldKeepsOnlyTheBlocksOfItsSnapshot` failed 6 of 100 times on a busy machine, and 1 of 300 times at 7b03bd1 under short pauses.
- **Cause,** by reading. The test collects milliseconds after it writes, while the holders still check the new block. A repair can then restore a copy that the sweep
  has just deleted, and the next collection deletes it again. That loses and leaks nothing.
- **Fix.** The test runs without reconciliation, as the tests of retention do. Its assertions are unchanged, and it passed 300 times under the same pauses, which is too few to prove the cause.
