# The client protocol

These decisions were reasoned, not measured against their alternatives.

## Failover follows the node, not the request

A paused node keeps its connections open, so something must time out. A hedge timer on each request duplicates work
exactly when a node is overloaded, and has to be longer than a commit and a contended read. Instead the client
watches whether a node answers anything, probes included. After 150 ms of silence every pending request also goes to
another node, and the first answer wins. The silence is counted in ticks of the client's own monitor, so a pause of
the client is not blamed on the node. `overload.md` describes the one case in which a busy node looked silent.

## A pinned version is a list of signed extents

A reader must survive the replacement of its key and the loss of its node, so neither the key nor a session on a
node can identify its bytes. The client holds the extents. Small objects share blocks, so a bare extent would let a
client read its neighbors by changing an offset; each extent carries an HMAC under a secret that all nodes share.
An upload returns the same kind of ticket, so one check covers reads and commits.

## Exactly once

A node that returns any error but "unknown outcome" promises that this request will never apply. The client turns
every error into "unknown outcome" once one attempt lacks that promise. Two cases are easy to miss. A stale
submission is not recorded, so a duplicate of it may still apply; any later failure on that node is unknown. And
`ReusesBlocks` exempts a whole value from the block deadline check, so a value that mixes a copy with an upload is
refused unless the upload outlives the transaction's deadline.

## Long uploads and backups

A long deadline for all blocks would keep all garbage as long. Blocks get five minutes, and an upload that lasts
over a minute appends them to a staging object, which the final commit copies from. A backup has the opposite
problem: its snapshot's blocks lose their references while it runs, and the collector's grace period is a minute.
It keeps a hold object fresh, which the collector checks before it deletes anything.
