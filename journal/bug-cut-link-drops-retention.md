# A cut link let a collection delete an open reader's blocks

- **Found by** a tester of the fixes (a model). Script: `cut_link_collects_blocks_of_open_reader`.
- **Symptom.** A slow `get` of a deleted key failed with `ErrExpired`, although its client reached every node.
- **Cause.** The coordinator took a node that it could not reach for one without clients. That node was up, and accepted the renewals.
- **Fix.** The sweep needs a report from every node that the current map shows as up. Otherwise the collection fails and is retried.
  A first version also stopped for a node with a hung disk, which accepts no renewals; `TestCollectionRunsBesideAHungDisk`.
- **Gap in that fix,** by a tester (a model): if the coordinator leads the control group, the cut marks the node down although it serves
  (`cut_link_of_control_leader_collects_blocks`). Such a node now refuses renewals, so its clients go elsewhere; `TestNodeThatCountsAsDownRetainsNoBlocks`.
- **Test.** `TestCollectionKeepsTheBlocksThatAnUnreachableNodeRetains`. `TestCollectionAndCheckRunWithoutASite` has a fixed map, and now marks
  its crashed site as down, which a real cluster does within seconds. That tester found it as strict as before.
- **Cost.** No space is freed while a link of the coordinator is cut and the other end stays up.
- **Rejected by reasoning.** Renewing in two sites does not help a client with `PinnedNodes`, and two cut links defeat it.
- **Unexplained.** In one of the tester's five runs, `fsck --collect` did not end within 150 s.
