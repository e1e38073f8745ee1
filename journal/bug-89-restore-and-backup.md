# Restores that damaged, widened or stopped, and backups that were empty

**Found by** the operations tester and the upgrade tester (models), and by reading. All tests are in `internal/frontend/backup`, except the last.

| Bug or script | Cause | Fix | Test |
| --- | --- | --- | --- |
| 89: `--overwrite` from a pipe or standard input replaced objects before it found damage | The command verified only a named regular file | `Restore` verifies first, through an unlinked file in `$TMPDIR` if it cannot seek | `TestDamagedBackupInPipeOverwritesNothing` |
| `restore_with_prefix_credential_widens_access` | An ancestor that the credential could not write, or that existed without a mode, was skipped, and objects with their own mode lost its protection | It restricts the top-level objects, as with `--to` | `TestAncestorThatIsNotRestoredStillProtects` |
| `backup_of_misspelled_prefix_is_empty` | No objects was a success, and replaced the previous file | `ErrNotFound`, before any byte is written. An empty store can still be backed up | `TestBackupOfPrefixWithoutObjectsFails` |
| `restore_hides_directory_behind_file` | Only `--key` looked for `d` beside `d/` | The destination's directories are checked, and with `--overwrite` every key, before the first write. A pair that the backup or the store already has passes | `TestRestoreCreatesNoFileAndDirectoryOfOneName` |
| `restore_fails_on_legacy_attributes` | 2ecec51 had no limit of 1,024 attributes. `Copy` and `Rename` of such an object failed too | A bit of the mask exempts a whole copy | `TestObjectWithLegacyAttributeCountIsRestoredCopiedAndRenamed` |
| `restore_changes_directory_times` | A backup had the marker's stored time, not the directory's, and later batches changed it again | The backup reads the directories' times, and the restore sets them last | `TestRestoreKeepsDirectoryTimes` |
| A restore ended at an unknown outcome or a short outage | Only overload was retried | Retries for 90 s. After an unknown outcome they wait 20 s and read, so no attempt applies after the restore | `TestRestoreOutlastsUnknownOutcome` |
| `--verify-only` and `restore` ignored a second, concatenated backup | Nothing read past the trailer | Only zero padding may follow | `TestConcatenatedBackupIsRefusedAndPaddingIsNot` |
| A sparse file over 256 GiB could not be restored | The limit on extents, which has since been raised. Its zeros were still stored three times | Runs of zeros of 1 MiB and 1/1024 of the object become holes | `TestRestoreKeepsHoles` |
| A restore ended every S3 ETag and checksum | The content record applies only at its own ChangeTime | The record also has the restore's time. Keeping the old ChangeTime would make `Last-Modified` go back | `TestRestoreKeepsTheS3ContentRecordValid`, and in `s3` `TestRestoredRecordAppliesOnlyIfTheOriginalDid` |
| A directory whose marker the backup lacks stayed root's and 0700 | No entry replaced its placeholder | It ends as a directory without a mode | `TestDirectoryWithoutAnEntryIsNoPlaceholderAfterRestore` |
| SIGHUP left a partial backup | The signal was not handled | It cancels the backup, unless it is ignored | `TestHangupLeavesNoPartialBackup` |

**Rejected.** A condition on each batch instead of the 20 s wait: a key that an application keeps writing would starve an overwrite.
Dropping the attributes beyond 1,024, which loses data.

**Cost.** `--overwrite` from a pipe needs the backup's size in `$TMPDIR`, and any `--overwrite` makes one more read per key. A restore
keeps the directories' keys in memory. A writer that sets the new bit can pass 1,024 attributes, within their 64 KiB. A directory that
changes during a backup has a time after the snapshot.

**Not done.** The backup file itself has the zeros of a sparse file.

On twelve processes, a file of 300 GiB with 768 runs of data went through `backup - | restore -` in 333 s, and took no space for its holes.

## Bugs 57 and 92 were already fixed

- 57, `restore_duplicates_inode_numbers`: a restore no longer passes the backup's FileID, so each new object derives its own. Commit 2a500f0; the test is `TestRestoredFileHasItsOwnIdentity`.
- 92: commit 2a500f0 merges the settings (`TestNodeSettingsAreMergedOverTheGlobalOnes`) and adds `validateDataDirectory` (`TestUnsafeTopologiesAreRefused`).

## Many small holes do not fail a restore

Files written through a mount, with 140,000 runs 8 KiB apart and with 1,500 runs 1.6 MiB apart, were restored byte for byte. Holes
below the threshold above are stored as zeros, so they take space and add no extents beyond those of a dense file.
