# A cluster that held data was founded again

**Found by** the operations tester (a model): `cluster_founded_twice`.

**Symptom.** The nine founders got new disks while spares voted. After a full stop they started first, founded a second cluster
and sold a sold seat.

**Cause.** Nine empty Raft logs were the only condition for founding, and a node that does not vote has no Raft log.

**Fix.** A metadata node marks its write-ahead log when it first sees a cluster map, and reports the mark at each heartbeat. An
executor's store counts as a mark, for disks of earlier releases. The first founder founds nothing once any node has reported one.

The founder also waits for a report from every metadata node that its member list names. Otherwise nine founders that had never reached
the cluster on their new disks founded another while the spares were down.

A node that the list omits vetoes a founding with any packet, although the founder cannot answer it. That was a lead of the upgrade tester (a model).

**Tests.** `TestClusterIsBootstrappedOnce`, `TestUnlistedNodeOfExistingClusterPreventsBootstrap` and `TestBootstrapWaitsForEveryListedMetadataNode`.

**Cost.** To found a cluster, every listed metadata node must run, on an empty disk.

**What remains.** If all nodes of a member list are empty, they have exactly the state of a new installation. So a founder that gets a list
from before the spares were added does not wait for them, and is stopped only by one that is running.
A tester (a model) showed that on real processes
(`grown_cluster_founded_twice`), after adding nodes as the manual said. The manual now installs the new list on the founders, with which that script's control passes. [An explicit bootstrap](bootstrap.md) closed that case.
