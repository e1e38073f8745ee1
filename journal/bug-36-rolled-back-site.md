# A rolled-back site outvoted an acknowledged write

**Found by** the core tester (a model): `rolled_back_site_loses_writes`.

**Symptom.** Site 2 is away while sites 0 and 1 acknowledge a write. Site 0 then starts from an older copy of its disks, and
serves with site 2 while site 1 is away. The write was lost, also in site 1 when that returned.

**Cause.** Only its peers' memory exposed an old disk (H21), and site 2 remembers nothing newer than the copy. Since daf4425 it was enough
that site 1 reached no quorum, because restarted voters passed over a better log that could not win.

## Fixes

| Fix | Test |
| --- | --- |
| The first frame of a log segment records its file's inode number and birth time. A voter whose last segment differs is a copy, until it has caught up. It neither votes nor follows a leader unless five voters that are no copies answer, one of which has each committed entry, or all nine do | `TestRolledBackSiteLosesNoAcknowledgedWrite`, `TestCopyIsReportedUntilItsOwnerHasCaughtUp`, `TestCopiedClusterServesAndThenRestartsWithTwoSites` |
| No better log is passed over. A restarted voter adopts one whose voter cannot win, and campaigns with it. That undoes the caveat of e5ac3ed, and keeps the liveness for which it was made | `TestH21RolledBackSiteDoesNotOutvoteSiteWithoutQuorum`, `TestH20BetterLogCountsEvenIfItCannotWin`, and `TestH21BridgeIgnoresBetterLogThatCannotWin` as before |
| A voter whose committed entries a leader contradicts stops, keeps its log, and says so in its log and in `status`. Snapshots carry the first entries of the last 64 terms, so this works after a truncation too | `TestOutvotedSiteStopsAndKeepsItsLog` |
| A returning site no longer makes a rolled-back voter discard its log once that voter has caught up. With its own three stopped, three voters would remain | The same |

**Cost.** A voter that was moved by copying its files counts as lost until five others answer. If a whole cluster is copied, all nine must start,
or the operator creates `metadata/log/current`. The log has format 3, and reports and snapshots have new fields.

## What remains impossible

Take two runs. In the first, site 0 loses power at time T, site 1 then fails for good, and no write follows. In the second, a snapshot of site 0's devices
is taken at T, sites 0 and 1 acknowledge a write, site 1 fails, and the snapshot is restored. Site 2 is away from before T in both. Sites 0 and 2 then
start with the same bytes, inode numbers included. Promise 3 makes them serve in the first run, so they serve in the second. Only a counter outside the
disks could tell the runs apart. `TestSiteOnOldDeviceSnapshotsLosesNoAcknowledgedWrite` is expected to fail for that reason.

## What remains open

A tester (a model) restored with `cp -a COPY/. DATA/`, which overwrites the newest segment in place and keeps its identity (`site_restored_with_cp_loses_writes`).
That is not impossible to detect: the segment's ctime is then far after its mtime. It was not tried. `chown -R` has the same effect on every node, and so may a power
loss after a spare's rename, and a false alarm on all nine keeps two sites from restarting. In the same runs the intact site had died just after the write, and
dropped it with only the warning "a node has rejoined from an older disk". It could keep its log aside and report a risk then.

The intact site notices the loss only by terms and commit indexes. It misses it if its disk knows of no commit after the snapshot, if both histories began the
same term at the same index, or after 64 more elections. Executors that then differ are found by their hashes.

**Rejected by reasoning.** A marker file with its own inode number: `rsync` skips it, since it has not changed. For the same reason each start updates the
segments' mtimes. Stopping on any peer that is behind its record: the last frame of a damaged log looks like that, and the stop would be false.
