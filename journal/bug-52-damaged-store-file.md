# One damaged file made a node panic at every start, or reopen for ever

**Found by** the core tester (a model): `damaged_blob_footer_panics_node` and `truncated_table_never_rebuilt`.

**Cause.** Pebble 2.1.7 panics when it reports a damaged footer of a blob file. It does not mark a truncated table or a lost
format marker as corruption, and only corruption makes a node rebuild a store.

**Fix.** The store's file system verifies a blob file's footer whenever Pebble opens one, and returns an error of its own. That
error and the other two count as corruption.

**Test.** `TestIncompleteFileIsReportedAsCorrupt`.

**Cost.** One more small read for each blob file that is opened.

**Rejected by reasoning.** Verifying all blob files before the store opens would take a file that a crash left unfinished for damage.
