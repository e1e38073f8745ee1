# Bug 40: `drain` and `remove` succeeded while stopped nodes had the only copies

**Found by** a tester (a model), with `drain_of_stopped_nodes_loses_blocks`.

**Fix** (40dafe5). `status`, `drain` and `remove` need a check of the references for absent or empty nodes. That costs a metadata scan.

**Test.** `TestStoppedNodesWithTheOnlyCopiesCannotBeRemoved`. It was not run without the fix.
