# Four leaked rounds excluded a node from collections and checks

**Found by** the storage tester (a model), by reading.

**Cause.** The message that ends a round is sent once. A node that missed it kept the round until the same coordinator began another, and it admits four.

**Fix.** A node asks the coordinator every 3 s whether a round has ended.

**Test.** `TestRoundsWhoseEndWasLostAreFreed` failed without the fix.
