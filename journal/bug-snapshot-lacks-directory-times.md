# A restored directory has a later modification time than in its snapshot

- **Found by** a model acting as tester. After an entry changed, `backup --snapshot` had the time of that change, and `snapshot restore` left the time of the restore.
- **Cause.** The time of a directory is a maximum that each partition keeps outside the marker, and it has no history. A snapshot has only the time in the marker.
- **Not fixed.** Using the time in the marker is right only if no entry changed between the last `utime` and the snapshot. Otherwise it goes back to the creation of the directory, and a program that compares the times of directories misses their entries. Setting it would also give every such directory a new version in each restore. A fix needs the executors to retain the times of directories for a snapshot, which was not built.
- **Options that were examined later,** by reasoning:

  | Option | Objection |
  | --- | --- |
  | Use the marker's time if no entry of the snapshot is newer than the marker | A removal leaves no entry. The directory would regain a time that it had with other entries, which a cache of listings trusts. A later time only costs a listing |
  | Save the times when the snapshot is created | It lists every key, is not atomic with the snapshot, and cannot serve a history window |
  | Executors keep the times that a snapshot needs | The right fix. It needs a stored record with pruning and splitting, and a position in the request, so a new protocol version |
  | Fail the restore or backup | Nearly every restore follows a change of entries |

- **Test.** `TestRestoreKeepsTheTimeOfADirectory` is expected to fail.
