# One hung disk stopped all writes

This covers bugs 45, 46 and 47, which have one cause.

**Found by** the core, storage and operations testers (models).

| Script | Symptom |
| --- | --- |
| `stalled_disk_on_stream_leader` | The leader applied nothing, so Raft refused its proposals after 64 MiB |
| `stalled_disk_on_control_leader` | The leader never planned the removal of another, dead node |
| `stalled_disk_fills_log_after_site_loss` | The node's executors counted as copies, so none was added and the log filled |
| `hung_disk_unnoticed`, `check_passes_with_hung_disk` | `status --check` passed, and the node's memory grew without bound |

**Cause.** Heartbeats need no disk, and nothing timed a sync.

**Fix.** Each metadata process syncs its log at least once a second, and reports how long that takes. After 3 s it is not ready.
If a quorum of the other voters, and most other processes, have been four times as fast for the last 2 s, it also leaves the roster and
hands its groups over, as before a planned stop. After 5 s its replica stops until the disk returns. To its peers it is then a
dead node, so copies, the replacement by a spare and the bounds on memory need no case of their own.

**Tests.** `TestStreamLeaderWithHungDiskIsReplaced`, `TestControlLeaderWithHungDiskDoesNotBlockEviction`,
`TestExecutorsOnHungDiskAreCopiedAfterSiteLoss` and `TestIdleNodeNoticesHungDisk`. `TestCommonOrBriefDiskStallsChangeNoRole` checks the
slack. The simulator's random faults include hung disks.

**Cost.** An idle metadata node syncs once a second.

**Rejected by reasoning.** A fixed timeout makes all nodes leave when their disks stall together. A comparison at one instant
does so for the last disks to resume.
