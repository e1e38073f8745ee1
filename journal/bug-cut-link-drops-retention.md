# A cut link let a collection delete an open reader's blocks

- **Found by** a tester of the fixes (a model). Script: `cut_link_collects_blocks_of_open_reader`.
- **Symptom.** A slow `get` of a deleted key failed with `ErrExpired`, although its client reached every node.
- **Cause.** The coordinator took a node that it could not reach for one without clients. That node was up, and accepted the renewals.
- **Fix.** The sweep needs a report from every node that the current map shows as up. Otherwise the collection fails and is retried.
  A first version also stopped for a node with a hung disk, which accepts no renewals; `TestCollectionRunsBesideAHungDisk`.
- **Open,** found by a tester of that fix (a model): if the coordinator leads the control group, the cut marks the node down although it serves
  (`cut_link_of_control_leader_collects_blocks`). `TestCollectionKeepsTheBlocksOfServingNodeThatCountsAsDown` is expected to fail.
- **What failed.** In 856dc80 such a node refused renewals. That passed the script, but its S3 endpoint cannot renew elsewhere, and lost a download's blocks in
  3 of 3 runs (`cut_link_collects_blocks_of_s3_download`). Keeping the blocks and also refusing still failed 1 of 3, unexplained. The change was reverted.
- **Test.** `TestCollectionKeepsTheBlocksThatAnUnreachableNodeRetains`. `TestCollectionAndCheckRunWithoutASite` has a fixed map, and now marks
  its crashed site as down, which a real cluster does within seconds. That tester found it as strict as before.
- **Cost.** No space is freed while a link of the coordinator is cut and the other end stays up.
- **Rejected by reasoning.** Renewing in two sites does not help a client with `PinnedNodes`, and two cut links defeat it.
- **Unexplained.** In one of the tester's five runs, `fsck --collect` did not end within 150 s.

## The node that counts as down

- **Fix.** Before a sweep the coordinator fetches the retained blocks of every node that did not report, through up to three nodes of each site, and delivers them to the
  owners itself. A node that answers no relay is taken for dead, so collection goes on without a site. A node with a hung disk had the same fault for its S3 endpoint:
  it still refuses a renewal, but now keeps the blocks, and is asked in the same way.
- **Tests.** `TestCollectionKeepsTheBlocksOfServingNodeThatCountsAsDown`, `TestCollectionDeletesOnlyUnretainedBlocksBesideServingNodeThatCountsAsOut` and
  `TestCollectionKeepsTheBlocksThatANodeWithAHungDiskRetains`. Both scripts passed 3 of 3.
- **Cost.** One new method, whose request has a format version. A node of the previous release refuses it and counts as silent, as it did before. Each absent node costs
  nine calls per sweep, and a paused one delays it by a handshake timeout.
