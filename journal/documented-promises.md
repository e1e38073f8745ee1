# Contradictions and weakened promises in the manual

**Found by** a model that listed the promises of df01aae and compared them with each other and with those of 2ecec51: 19 contradictions, and 20 that had become weaker.

The rule: the system keeps the stronger statement. Where it already did, the sentence is back. Where it does not, the gap has a row in [the known issues](../docs/known-issues.md).

## Sentences that had only been dropped

| Promise | Checked by |
| --- | --- |
| The mount ends on `SIGTERM`, mounts nothing without a cluster, and outlives its supervisor. A `chmod` without effect keeps the ctime. `.txn` is not listed | Real processes |
| A backup is private, `cp -r` refuses to copy onto its source, and the completion script is written | Real processes |
| A free lock waits 1 s for a waiter, certificates reload in 2 s, compaction leaves 10% waste, the disk cache shrinks, a silent home is replaced, and no `SlowDown` is early | The constants in the code |
| Intact chunks are combined, and an added node takes only its share | `TestRepairCombinesTheIntactChunksOfDamagedCopies`, `TestDrainingAndAddingANodeMoveOnlyItsShare` |
| Implicit directories do not block `DeleteBucket` | `TestBucketWithManyImplicitDirectoriesIsDeleted` |
| A client's or foreign certificate is no node's | The handshake cases of `internal/rpc/security` |
| CSI sockets are private, and a failed publish leaves nothing | `TestSocketAdmitsOnlyItsOwner`, `TestPublishOfMissingVolumeRemovesItsTarget` |
| CRLF, a byte-order mark and `4 KiB` | The tests of `internal/base/yamlfile` |

Not restored, because nothing was run for them: that `fsx` passes, that a refused upload gets 503 and no reset, that an aborted upload frees its space, and the 16% that a scan displaces.

## Contradictions

| Subject | State |
| --- | --- |
| A rewrite erases a later one; `sendfile` mixes versions | Fixed: `TestLastWriteStaysOrCloseFails`, `TestTransferOnSharedPagesIgnoresPagesOfLaterVersion` |
| `ESTALE` of a repeated direct commit; when deleted space returns; the nodes of a client; the length of a lease; the audit's sample; a shell's `stat` in a view | The text is corrected |
| A cut-off site answers fresh reads for 0.4 s; cache locations follow from the replicated map | The design |
| Stalls of seconds, evictions under overload, the peak load, an unread corrupt copy, a foreign lock table, `AT_STATX_DONT_SYNC`, the lease of 120 ms | Each has, or had until its fix, a row in the known issues |
| A slow or killed writer commits a part of its rewrite; S3 adds a proxy's delay to the 20 s; five voters are needed | Not changed. The manual states each limit |
