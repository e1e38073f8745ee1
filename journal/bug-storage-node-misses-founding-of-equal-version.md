# A storage node missed a new founding whose map had the same version

- **Found by** the operations tester (a model). Script: `storage-node-misses-new-founding`. It is a gap in [an earlier fix](bug-storage-node-keeps-old-map.md).
- **Symptom.** After a founding with another partition count, listings through running storage nodes timed out, while `status --check` passed.
- **Cause.** The node rightly ignored the updates of replicas that did not serve yet. By the time they served, their map had the node's version and incarnation, so they sent no update.
- **Fix.** After any update of another founding, the node asks for a whole map until a serving replica has sent one.
- **Test.** `TestRouterAdoptsNewFoundingThatReachesItsVersionBeforeServing`. The script passed 3 of 3.
- **Cost.** Whole maps in place of deltas during a founding.
- **Rejected.** Naming the previous version after each lapse of the heartbeats. A delta from that version omits a node that changed and changed back.
- **What remains,** by reading: a node that loses every reply from before the versions meet keeps its map until the next change or its restart. The heartbeat would have to name the founding.
