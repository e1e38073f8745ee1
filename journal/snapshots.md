# Snapshots

**Problem.** One `rm -r` was final in all three sites. The executors kept 5 s of history, in memory, so nothing could be read at an older position.

## Where an old version lives

| Option | Result |
| --- | --- |
| Pebble snapshots or checkpoints | Rejected. They survive neither a restart nor the copy of a partition |
| A second key range in each store, written at the checkpoint | Rejected without building it. Destaging, the inline budget, marking, compaction, `fsck`, the replicas' hash, the split and the extent queries would each need a second path, and a forgotten one loses data |
| **Chosen: an ordinary record under a reserved prefix, in the slot of its key** | One line in the slot function. Everything in the row above works unchanged, including `Relayout` of an old version |

The key is the object's key and the complement of its version, and the record has a field for the version that ended it. Keying by the end would
also find a position with one seek. But a restore, a copy and a reader that has lost its layout know only the version, and would need a seek
inside execution, whose time depends on tombstones (I10).

The price: listings must jump over the prefix, and an old inline value is stored once more until it is destaged.

A past record has `Revision` zero. Routers cache records by key and compare revisions, and one pack relays out the current and the retained
record at the same position, which would have made them look equal.

## The policy entry

The first plan was an unconditional entry with a sequence number, applied at admission. It needs its own deduplication, because a late duplicate of
a creation would revive a deleted snapshot, and concurrent scans would contend for the number.

Instead a policy is a `Put` or `Delete` of a record with a tagged field. Every partition is a voter and gets the mutation, and
executes no later task before it has the outcome. Conditions, retries (I7), listings and permissions are the usual ones. The wait is one exchange of
verdicts inside the site. Tasks finish out of order, so each looks up the set of its own version.

A quota or a lifecycle rule is a new `PolicyKind`, with its settings in `Policy.Fields`. `Evaluate` gets the set through `PolicyState`, so
a policy may decide outcomes. A controller that logs "full" replaces the policy's record.

**A bug that the model found.** The wait was first added in `findDependencies`. A task that holds nothing in the partition is freed right after that,
so the policy's task later released whichever task had reused the memory. Four of 24 seeds created a directory at the wrong version.

## The stream of changes

`executor/changes.go` turns each write into one `change`, with the records before and after. It has two points for consumers:

| Point | Order | Consumers | Suits next |
| --- | --- | --- | --- |
| `deriveFromChange`, when the task finishes | Per key | Removals, retained versions | An expiry index, as derived records in the key's slot, deleted through the log like retained versions |
| `recordChange`, when the task retires | The log's | The short history, the summary, the change log, the prefix index, [the events](watch.md) | Usage per prefix, as a delta that `raiseFloor` folds |

A consumer at the first point must not depend on other keys, whose order differs between replicas. `isNewVersion` is false for relayouts and for derived records.

## Extent trees

A retained version shares pages with its successor, and a checkpoint deleted the pages that the successor lacked.

| Option | Objection |
| --- | --- |
| Copy the tree for the retained version | Up to 5 MB for a patch of one byte, and a transaction has thousands (I10) |
| Delete a page when neither neighbouring version has it | A relayout of a retained version, or a restore, breaks the assumption that a page lives in consecutive versions |
| **Chosen: count the references to a page** | Only a page with several has a stored count, so a store without snapshots writes and reads nothing more |

## Pruning

Deleting a snapshot changes only the set. The first executor of each partition then walks its retained keys and deletes the unneeded ones
through the log, 256 at a time. `Evaluate` ignores the deletion of a version that a policy needs, so a wrong or stale pruner cannot lose one.

## Listing a past state

A page merges the current records that are old enough with the retained versions that span the position. The records in between have no bound:
a directory may have got millions of keys since. So an executor stops after 4,096 and returns a resume key, and the router repeats the round.
`After` could not carry that key, because inside a folded directory it means the end of that directory.

## Restore

Copying through `CopyOf` costs a lookup, two conditions and the inline bytes in the log for each object, and races with the deletion of the snapshot.
A restore is instead a `Put` that names a version. The retained record is in the same slot, so the executor builds the new record from it, and shares its pages.
The new record names the version that it restores, which lets a repeated run skip it. Each transaction repeats the restores of its
directories, because transactions commit in any order and a missing parent would be created without its mode.

The old `FileID` is not restored. The file may have been renamed out of the prefix, and two files would then have one identity.

## The mount

The ordinary mount exists to keep the kernel from answering. A snapshot needs the opposite, so it is a separate file system on go-fuse's own server.
It refuses `OPEN` and `FLUSH` with `ENOSYS`, after which the kernel sends neither, and leaves permissions to `default_permissions`.

Without opens there are no handles, so the readers that fetch ahead belong to inodes, and close when idle.

After a deletion only the inodes are invalidated. Notifying each name would need its parent, and is unnecessary: the permission check of a path
asks for the status of the root first. A mount that stops drops the caches too, because a lazy unmount leaves open files behind.

## Scans and backups

A scan held a Pebble snapshot on three executors, spooled the records on its node and again in its client, and kept blocks with a Bloom filter. It now takes
a *pin*, a snapshot without a name that any credential may create and must renew, and then lists and reads like any client. No node has state for it.
The old path stays for clusters that are not finalized and for clients of protocol 4, and can be deleted with them: `scan_session.go`,
both `scan_spool.go`, `scan_hold.go`, `maintenance/hold.go` and `write_unordered.go`.

An incremental backup compares two listings by version. It reads all keys of both, which a walk of the retained versions would avoid for changed objects but not for new ones.

| How to find the changed bytes | Result |
| --- | --- |
| Whole objects | A patch of 2 bytes copies a file of any size |
| Compare the layouts | Nothing is read, but destaging and compaction give equal bytes different blocks, so the backup grows at random |
| **Chosen: skip the ranges with equal blocks, and compare the rest by page** | The size does not depend on the layout. A rewritten file is read twice |

A chain is not restored file by file, which would write objects that a later file deletes, and would need a second implementation of the selection, `--to` and the rules for
directories. Format 3 is in key order, so `Merge` turns a chain into one full stream with a buffer for each file, and the restore is unchanged.

## Schedules and the window

The first executor of partition zero follows the schedules. Two nodes may both believe that they are it, so each step has conditions: no snapshot of the schedule since the
listing for a creation, and the newest still there for a deletion.

A window retains by position, but people ask by wall time, and log time falls behind it in every outage.

| From a time to a position | Objection |
| --- | --- |
| Subtract the age from the current position | Wrong by the length of any outage since, which is when a restore is likely |
| Use each record's change time | It comes from many clocks, so the state would not be one position |
| **Chosen: log the offset between the clocks when it has moved by 100 ms** | One more kind of policy. A steady cluster writes almost none, and one without a window none |

A checker (a model) showed that a time inside an outage of the whole cluster returned writes from after it. The new offset is logged 250 ms or more after writes resume,
and the lookup was capped at that record. No node remembers the last position with the old offset, and confirming it periodically would keep an idle log busy. So a time that falls
into the last 10 s of positions before a jump of over 1 s is refused. That bound is a margin, not a proof: it fails if writes commit for 10 s while partition zero logs no offset.

## Clones

A restore names a version of the same key, which is in the same slot. A clone has other keys, so it uses `CopyOf` with a source at the snapshot's position, and smaller transactions.
A clone may take longer than the provisioner's timeout, so it runs in the background, and the repeated call waits for it. The directory has an attribute until it is complete, and
its version fences an earlier controller's commits.

The driver's credential is on every host, so it is not made an administrator's. The controller gets a second one, and checks each volume with the first.
