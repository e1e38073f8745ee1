# A cluster that held data was founded again

**Found by** the operations tester (a model): `cluster_founded_twice`.

**Symptom.** The nine founders got new disks while spares voted. After a full stop they started first, founded a second cluster
and sold a sold seat.

**Cause.** Nine empty Raft logs were the only condition for founding, and a node that does not vote has no Raft log.

**Fix.** A metadata node marks its write-ahead log when it first sees a cluster map, and reports the mark at each heartbeat. An
executor's store counts as a mark, for disks of earlier releases. The first founder founds nothing once any node has reported one.

**Test.** `TestClusterIsFoundedOnce`.

**Cost.** To found a cluster anew, the disk of every metadata node must be empty.

**What remains.** Nine founders on empty disks that have never reached the cluster, and reach none of its nodes, have exactly the
state of a new installation.
