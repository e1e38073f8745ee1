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

## A copy written over the files

A tester (a model) restored with `cp -a COPY/. DATA/`, which overwrites the newest segment in place and keeps its identity. Three signs now make such a log a copy.
None changes the log's format, so the previous release still reads it.

| Sign | Finds | False alarms |
| --- | --- | --- |
| After each sync, an extended attribute of the log's directory is renamed to the write's number. The highest name exceeds the log | `cp -r`, `cp -a`, `cat`, `dd`, `rsync --inplace`, and a lost last frame | None: the mark follows the sync |
| The last segment's ctime is over 10 ms after its mtime | Every tool that restores times, so also `rsync -aX --inplace`, which deletes the newer mark | `chown`, `chmod` or a hard link while the node is stopped. The voter then waits for five others |
| After each sync, the mtime of the empty file `sequence` is set to the write's number, in nanoseconds. It exceeds the log | Every tool that restores no times. One that overwrites the file gives it today's time, and one that skips it leaves the newer number | `touch`. None after a crash: the time follows the sync, and the file is created under another name |

The first two missed `rsync -rX --inplace --delete`, which deletes the newer attribute and restores no times. A tester showed the loss. A tool now either restores
times, which the second sign finds, or does not, which the third finds. The attribute remains for a copy from before the upgrade, whose restoration with `--delete` removes `sequence`.
With `-X` as well such a copy has neither, and equals the disk at the first start after the upgrade, which must serve.

| Rejected | Why |
| --- | --- |
| ctime alone | `cp` without `-a` sets both times |
| A wall time in each frame, compared with ctime | A new format, and a pause before a torn write looks the same |
| An empty file that is renamed at each write | `cp`, `tar` and `du` of a running node would fail on the vanished name |
| The number in the attribute's value | `cp -a` restores values. It deletes no names |

The earlier worry, a power loss after a spare's rename, is real: the rename is synced with a new ctime, and the mtimes of later overwrites are not. The log now sets both times
before that sync. **Cost:** 6 µs for each write, whose sync takes 400 µs on this ext4 disk (414 to 466 µs with marks, 397 to 404 µs without, three runs each). **Tests:** `TestCopyOverSegmentsIsReported`, `TestSiteRestoredWithCpLosesNoAcknowledgedWrite`.

The marks are not synced. So a tool that restores no times and skips `sequence` is missed if a power loss has also dropped the marks of all writes since the copy, which
needs a copy from within the file system's commit interval. The disk then equals that of a run that loses power during the first write after the copy: the segment has
a later mtime and the same bytes. That is the case of the snapshot above.

## The outvoted site that did not know of the commit

It dropped the write with only the warning "a node has rejoined from an older disk". Now a voter remembers the batches with transactions that a leader replaces, until it
has checked the disk of every voter. If one of those is older than it remembers, before or after the replacement, it saves them in `metadata/replaced-entries-*`.
`status --check` fails while such a file exists. `TestOutvotedSiteSavesWriteOfUnknownCommit` covers both orders, with appends and with snapshots.

Stopping the replica, as for a known commit, was rejected: both signs can also meet without a loss, and three stopped voters would then cost the cluster its slack.

In one simulated run with round trips of 21 to 30 ms between sites, site 1 stopped with `ErrDiverged` if it crashed 75 ms or more after the acknowledgement, saved the entries at 50 ms, and
noticed nothing at 30 ms or less. That last case cannot be reported. Take two runs. In the first, site 1 syncs an entry, site 0 loses power before its own sync, and site 1 fails
before its next write: the entry was never committed, and replacing it is right. In the second, site 0 syncs it, the write is acknowledged, site 1 fails at the same moment, and site 0
is restored to a snapshot from just before that sync. All nine disks have the same bytes. A report in the second run is a report in the first, which is an ordinary failure
from which promise 3 recovers without an operator. Only a second round of syncs before each acknowledgement would separate them, and it would not prevent the loss.

The intact site also misses the loss if both histories began the same term at the same index, after 64 more elections, or if the old disks have been restarted again after
they passed the remembered number of writes. Executors that then differ are found by their hashes.

**Rejected by reasoning.** A marker file with its own inode number: `rsync` skips it, since it has not changed. For the same reason each start updates the
segments' mtimes. Stopping on any peer that is behind its record: the last frame of a damaged log looks like that, and the stop would be false.
