# A running storage node keeps its map after a new founding

- **Found by** the operations tester (a model). Script: `storage_nodes_keep_map_of_previous_founding`.
- **Symptom.** `status --check` names those nodes until they are restarted. No loss or stale read was seen.
- **Cause.** A router adopts only a map with a higher version, and a new cluster's start at 1.
- **Not fixed.** The heartbeat would need the identity of the founding, which is a change of the protocol; it was not tried. The documented procedure now stops the storage nodes too.
- **Test.** `TestRouterAdoptsMapOfNewFounding` is expected to fail.

## The later fix

- **Fix.** Every map update already carried `FoundingLogTime`, so no message changes. A node without a replica discards its map when a serving replica sends one of another
  founding, and applies no delta across foundings. A replica now also sends an update to such a node if that node's version is higher, or the map lacks its incarnation.
  A node that was added after the first founding joins again.
- **Tests.** `TestRouterAdoptsMapOfNewFounding`, whose previous map now has another founding time, `TestUpdateOfAnotherFoundingReplacesWholeMap`, and
  `TestRunningStorageNodesJoinNewFounding` on real processes. The script passed 3 of 3.
- **Cost.** A restarted node gets an empty delta with each heartbeat until the map has its incarnation.
- **Rejected.** Map versions that start at the founding's time would have been one line. But after an accidental second founding the old cluster's metadata nodes
  would adopt the new map, and delete their partitions.
- **What remains.** A running client keeps its list of nodes until the new map's version passes the old one.
