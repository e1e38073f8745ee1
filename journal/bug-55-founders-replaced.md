# No node could restart or join once the founders were replaced

- **Found by:** the operations tester (a model).
- **Scripts:** `founders_replaced`, `lost_site_cannot_be_replaced`.
- **Symptom:** After a hardware refresh by the documented steps, a restarted storage node never served and a new node never joined.
- **Cause:** A router probed only the founders until it had a map, and only voters keep the map on disk.
- **Fix:** The first map also has every member that is not removed, which serves new nodes, whose member list is fresh. For
  nodes with an old list, each voter that is not a founder sends the map to a random silent node five times a second.
- **Rejected:** Saving the last map in the data directory. It needs a format, and helps neither a node that returns with an
  empty disk and its old files, nor one that was down during the replacement.
- **Test:** `TestNodesJoinAndRestartAfterEveryFounderIsReplaced`, which fails without either half of the fix.
- **Cost:** A node whose member list has no running metadata node waits until the cluster marks it down, about 2 s. One new
  method in the unreleased protocol 4. A cluster whose voters are all founders sends nothing.

The first half of bug 87, a client or mount that never learns of new nodes, was already fixed: see
[node-discovery.md](node-discovery.md) and `TestClientOutlivesEveryConfiguredNode`. The test above now shows it on real processes.
