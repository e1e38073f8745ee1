# Directories in one package

**Problem.** The Go client, S3, the mount and `rm` each decided when a directory is empty, and two of them pruned markers with
different algorithms. The client remembered the markers that it had kept, so no other client could finish its deletion. That caused four
known issues and a guard that a full transaction dropped silently. Each earlier fix had caused the next
([one](bug-deleted-marker-hides-directory.md), [two](bug-delete-revives-s3-directory.md), [three](bug-marker-pruning-exceeds-timeout.md)).

## Who decides that a directory is empty

The plan was a new condition, which each partition evaluates in the log under cluster version 5.

| Option | Result |
| --- | --- |
| Each partition searches for a key under the prefix | Rejected. The search steps over the tombstones of the deleted keys, and `rmdir` follows `rm` by nature. See the table below. Their number depends on each replica's compactions, so a cut-off would break I2, and without one an entry of 20 bytes stops every site (I10) |
| A count of entries for each directory and slot group | Rejected without building it. Released stores have no counts, so it needs a scan of each, or two mechanisms for ever. Counts are not idempotent, unlike the directory times that a checkpoint may replay |
| Nodes list and add the condition, and clients send only the `Delete` | Rejected. Clients must still do it for a cluster that is not finalized, so there would be two hosts of one algorithm, and no result would differ |
| **Chosen:** a listing at T, and in the log `IfPrefixUnchanged` since T | It is a verdict of each partition, in time linear in the key. It needs no new format, so it is the same before and after `cluster finalize` |

The time of `First` on an iterator over a prefix whose keys were all deleted, with Pebble alone (two tables, 100-byte values, three runs,
four cores of a busy machine):

| Deleted keys | Before a compaction | After it |
| --- | --- | --- |
| 1,000 | 0.16 to 0.60 ms | 1 to 5 µs |
| 100,000 | 40 to 41 ms | 1 to 11 µs |
| 1,000,000 | 472 to 511 ms | 1 to 41 µs |

## What a removal leaves

A marker with keys gets the mark that S3 already used, `s3.deleted`, and any client prunes it. The journal had rejected that, because each
deletion would read its parent and full disks refused the attribute. The second had been fixed since. The first is one lookup inside the
site after a commit across the WAN. S3 gains from it: a directory with attributes no longer costs a listing of all partitions.

| Known issue | Why it ended |
| --- | --- |
| A loop that deletes the first listed key never ends | A listing omits a marked directory that has keys. Commit 738738a had tried to hide markers from the client's memory, and failed twice: two listings of one snapshot differed, and empty directories were hidden. The rule is now a function of the snapshot, and an empty one is listed |
| Concurrent deletes of a marker conflict | The mark depends on nothing that was read, so its condition is `IfExists` |
| Markers count twice towards 8 MiB | After `ErrTooLarge`, the guards merge into conditions on shorter prefixes, which imply them |
| Creates in a pruned root fail | The mount follows the last state of its root that it saw, instead of the first |

A mount that did not see the mark cannot tell the pruning from `rm -r`, and gives `ENOENT` as a local disk does.

A directory that is empty at each listing and changes before each commit is marked in the fourth attempt, which needs no condition on its keys.

Reading the old code showed one more race: the listings of nested directories are no snapshot, so a transaction could keep `a/b/` and delete `a/`.

**Deleted:** `keptMarkers`, the client's pruning, S3's own deletion of directories, the truncation of conditions, and three conflict loops, which
`conflict.Retry` replaces. `base/object` no longer names the attribute: full disks accept any one short name that replaces a marker's attributes.

**Not changed.** `Update` and the mount keep their conflict loops, which are bounded by time and cooperate with queues and reservations. The mount
does not prune, because `rm -r` expects its directory to exist. `rm -r` and the CSI driver delete whole trees under their own prefix conditions.
