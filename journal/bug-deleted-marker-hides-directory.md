# Deleting a directory's marker hides its files from mounts

- **Found by:** the operations tester (a model).
- **Symptom:** After the Go client deletes `a/b/`, a mount gives `ENOENT` for `a/b/file`, which the client and S3 still read.
- **Cause:** A mount looks a directory up by its marker, and `Delete` removes any key.
- **Fix:** Only in part: `tierstore rm -r` deletes directories after their entries, so that a failure leaves no such state.
- **Tests:** `TestFailedRemovalKeepsTheDirectoriesOfRemainingFiles`; `TestDirectoryOfAnExistingKeyOutlastsDelete` is an expected
  failure.
- **Scripts:** `deleted_marker_hides_directory`.
- **Not solved:** The Go client can still do it; a put of `a/b/` undoes it. A refusal would break programs that delete the keys of
  a listing in order, and a listing for each failed lookup would ask every partition.

## Fixed later in the Go client

- **Fix:** Before it deletes or moves a marker, `Commit` lists the directory. If the transaction leaves no key in it, the deletion gets the
  condition that the prefix is unchanged. Otherwise it leaves an empty marker with the same owner and mode, as S3 does. The client remembers
  that version, and removes it after its own deletion of the last key. So a program that deletes a listing in order still ends with no key.
- **Rejected:** A mark on the marker that any client obeys: every deletion would have to read its parents, and full disks refuse a new attribute.
- **Tests:** `TestDirectoryOfAnExistingKeyOutlastsDelete`, `TestMarkerIsDeletedAfterItsLastKey`, `TestMarkerOutlastsDeleteThatRacesWithCreation`.
- **Cost:** One listing for each deleted marker, and one for each later deletion under a kept one. If another client deletes the last key, an
  empty directory stays. A transaction at the limit of 32,768 operations has no room for the conditions, and relies on the listing alone.
- **A gap:** Keys that the same transaction creates did not count, so the directory lost its mode. A tester (a model) showed it with
  `marker_delete_after_put_loses_mode`; the test is `TestMarkerKeepsItsModeForAKeyOfTheSameTransaction`.
- **Two regressions stay,** because hidden files were worse. A loop that deletes the first key of a listing never ends (`deleting_first_page_never_ends`,
  `TestDeletingFirstListedKeyEmptiesPrefix`), and the conditions can push a transaction past 8 MiB (`marker_conditions_exceed_transaction_size`,
  `TestLongMarkersAreDeletedInOneTransaction`). Both tests are expected to fail.
- **What failed** (738738a, reverted). Omitting kept markers from the client's listings made two listings of one snapshot differ (`snapshot_listing_gains_marker`), and
  hid empty directories (`hidden_marker_survives_recursive_delete`). Sending a large transaction without the conditions could hide a concurrent create.
