# A running storage node keeps its map after a new founding (open)

- **Found by** the operations tester (a model). Script: `storage_nodes_keep_map_of_previous_founding`.
- **Symptom.** `status --check` names those nodes until they are restarted. No loss or stale read was seen.
- **Cause.** A router adopts only a map with a higher version, and a new cluster's start at 1.
- **Not fixed.** The heartbeat would need the identity of the founding, which is a change of the protocol; it was not tried. The documented procedure now stops the storage nodes too.
- **Test.** `TestRouterAdoptsMapOfNewFounding` is expected to fail.
