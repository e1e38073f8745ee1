# Restarts made the check forget blocks without a copy

**Found by** the storage tester (a model), with `restart_forgets_missing_blocks`.

**Cause.** That a node had started empty, and the count of missing blocks, were only in memory. At its second start the node had
some blocks again, so nothing asked for a check of the references.

**Fix.** A start without blocks, or with known damage, removes the file `blocks.complete`. The node creates it when the assessor
has seen no risk under the node's current incarnation. Until then its disk counts as lost.

Reading the code showed a second gap. A check accepts a block with one copy, and disks that it had covered no longer counted, so the loss of
that last copy needed no check. They now count until redundancy is full.

**Tests.** `TestRestartsDoNotHideBlocksWithoutACopy` and `TestLossOfTheLastCopyAfterACheckNeedsAnotherCheck` failed without the fix.
`TestLossOfBlocksIsRememberedUntilRedundancyIsConfirmed` covers the file.

**Cost.** One method between nodes, and one check of the references after the upgrade.
