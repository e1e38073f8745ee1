# One damaged file made a node panic at every start, or reopen for ever

**Found by** the core tester (a model): `damaged_blob_footer_panics_node` and `truncated_table_never_rebuilt`.

**Cause.** Pebble 2.1.7 panics when it reports a damaged footer of a blob file. It does not mark a truncated table or a lost
format marker as corruption, and only corruption makes a node rebuild a store.

**Fix.** The store's file system verifies a blob file's footer whenever Pebble opens one, and returns an error of its own. That
error and the other two count as corruption.

**Test.** `TestIncompleteFileIsReportedAsCorrupt`.

**A missing blob file** panicked in the same way (`missing_blob_file_panics_node`, by the storage tester, a model). Replacing the error of
`Open` is not enough, because Pebble lists the directory at its start and never opens an unlisted file. So a store is first opened read-only,
which starts no compaction, to compare its manifest with the directory. `TestMissingBlobFileIsReportedAsCorrupt` has both cases.

**A damaged record that a replay met first** made the executor reopen for ever (`damaged_record_never_rebuilt`, by the same tester). The read's error hides its cause
from clients, and `Run` returned that error. `failExecutor` now asks the executor for the cause. The test is `TestStoreDamageThatExecutionMeetsIsRebuilt`.

**Cost.** A store's manifest is read twice. One more small read for each blob file that is opened.

**Rejected by reasoning.** Verifying all blob files before the store opens would take a file that a crash left unfinished for damage.
