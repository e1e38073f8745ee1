# A node that resumes from a pause refuses reads

**Found by** `TestReadsContinueAfterPauseOfAllNodes`, which failed 2 of 318 runs under injected delays after [the earlier fixes](bug-tests-race-with-background-work.md). A model acting as tester traced the heartbeats.

| Cause | Fix | Test |
| --- | --- | --- |
| The heartbeat after a late one can follow within 30 ms. The pause has then left the tolerance, no peer has been heard, and the node counted as isolated | For 250 ms after a pause that ended its lease, a node does not count as isolated | `TestEarlyHeartbeatAfterPauseDoesNotIsolate` |
| A starved node whose lease had just lapsed at its last heartbeat did not expect it back after a pause, although it was not cut off | A lapse that does not cut the node off counts as a lease | `TestPauseDuringBriefLapseExplainsLostLease` |
| A pause inside a heartbeat compared the lease after it with the peers before it | The heartbeat judges both at its start | |

**Cost.** A node that wakes in a site that is cut off delays reads for up to 250 ms longer before it refuses them. No answer depends on this: the replica that answers checks its own lease.

**Rejected.** Keeping the pause in the tolerance would also delay evictions and elections.
