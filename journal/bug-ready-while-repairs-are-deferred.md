# `/readyz` passed on a node without its blocks

- **Found by** a model that reviewed the code, and reproduced on real processes.
- **Symptom.** A site was down, and one of its nodes returned on an empty disk. It was ready at once, with none of its blocks, and stayed so while it fetched them later.
- **Cause.** Holders offer a site its blocks only once half of its nodes are back. The node took an empty repair queue for the end of its repairs.
- **Fix.** Nodes report their deferred blocks in their status. A started node is not ready while there are any and less than half of its site is up. A holder of an older release reports none.
- **Cost.** Such a node fails `/readyz` until half of its site is back, an absent node is drained, or `storage.site_restore_after` has passed. So start the nodes of a lost site without waiting for each.
- **Test.** `TestFirstNodeOfReturningSiteIsNotReadyWithoutItsBlocks`.
