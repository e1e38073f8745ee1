# Bug 50: one full disk kept lost copies from being rebuilt

**Found by** the storage tester (a model), with `full_node_blocks_rebuild`. The lead that `drain` never ends beside a full disk has the same cause.

**Cause.** Writers walk down a site's ranking, but holders offered a block only to its first-ranked node, whether or not that could store it.

**Fix.** A node's answer to a check says whether its latest store failed. The holder then asks the nodes that would be the targets
without it: the next one of the site, or two in each other site. The block stays unsettled, and moves to its target when that has space.
A draining node may drop its copy on the strength of such substitutes. A substitute drops only when all real targets have
verified theirs, so no two nodes rely on each other.

Writers had a similar limit. They tried five nodes of a site, so a few nodes added to a large full site brought no writes back.
They now remember which nodes are full, and each node that is newly found full adds an attempt.

**Tests.** `TestCopiesAreRebuiltBesideFullDisks`, `TestDrainEndsBesideAFullDisk`, `TestWritesFindTheOnlyNodeWithSpaceInEachSite`. Each failed without the fix.

**Cost.** Two fields in the check's messages. Holders recheck the blocks that have a substitute every 16 s, in memory, with one more round trip for each full node that they pass.

**Rejected by reasoning.** A flag in the cluster map would change the targets of the blocks that the full node already has. They
would move away, and the node would alternate between full and empty.
