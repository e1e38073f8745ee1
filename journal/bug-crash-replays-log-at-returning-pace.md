# After a crash of all nodes, the log was replayed at the pace for one returning node

- **Found by** a model acting as tester. With nine metadata nodes a site and 821 MiB of log, nothing was served for 32 s, while the processors were 14 to 35% idle.
- **Cause.** A process that does not vote keeps no log, and after a restart fetches all of it from a voter. Old entries are [paced](catch-up.md) unless the stable timestamp has stalled,
  and that advances without gated members. The pace is 4 MiB/s for each stream plus twice the growth of the log's last second, so a quiet last second made it slower still.

## Fix

A process lifts the pace for the executors of its own site from when a partition has no ready executor there until all have caught up (`trackSiteRecovery`).
A restarted process acknowledges only what has left its memory while that is over its limit (`mustAwaitSpill`). Without that, a node with a slow disk held the whole log in memory.

| Option | Result |
| --- | --- |
| Lift the pace while no site has a ready executor of the partition | The first site served after 17 s for 911 MiB. The second then fell back to the pace, and took 69 s |
| The same for each site, marked for each peer | 12 s for both sites and 744 MiB. But a peer whose partner was ready before its own first report stayed paced |
| **One state for the site** | Chosen |
| Skip the entries that the executors have stored | Not built, although it is the larger gain. Only the source can find the position for a timestamp, and a receiver of the current release would then drop verdicts that others need. It takes a new protocol version |

A wrong guess: that an executor which reports itself ready serves. One that had stored the whole log is ready at once, and its process still lacks that log.

**Cost.** The voters of a restarted site send as fast as its executors receive. The outage still grows with the log: [the results](limits-faults.md#a-crash-of-all-nodes).

**Tests.** `TestSiteWithoutReadyExecutorGetsTheLogUnpaced` (5.2 s without the fix, 1.0 s with it) and `TestReplayAfterRestartWaitsForASlowDisk`.
