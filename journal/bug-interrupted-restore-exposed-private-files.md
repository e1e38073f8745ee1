# An interrupted restore left private files readable

- **Found by** a model acting as tester. The 0644 files of a 0700 directory, restored into an empty 0755 one, were readable by everybody until the entry of the directory, and for good after a failure.
- **Cause.** Only missing directories were protected. Reading the code showed three more cases, in backup and snapshot restores alike: a directory regained a wider mode before the files in it were replaced, an existing ancestor was wider than the saved one, and the root was not ordered before the objects.
- **Fix.** An existing directory whose access changes is closed before the first entry and opened after the last. It keeps its original access in the placeholder attribute, so a repeated restore has the same result. Both restores share `clientcore.RestoreRules` for wider ancestors. Applying the entry of the directory first would not do: it exposes the objects that are yet to be replaced.
- **Cost.** With `--overwrite`, one read for every 250 directories, and two more mutations for each directory whose access changes. Such a directory may be closed to its users until the restore ends.
- **Test.** `TestInterruptedRestoreLeavesEmptyDestinationClosed`. `TestRestoreNeverWidensAccess` and `TestSnapshotRestoreNeverWidensAccess` restore seeded random trees one key at a time, compare the effective permissions of three users after every commit, and interrupt each restore once. They passed with 600 seeds each, and run 60. `TestRestoreChangesOnlyItsSelection` had expected a 0600 file to become 0640 under a widened ancestor.
