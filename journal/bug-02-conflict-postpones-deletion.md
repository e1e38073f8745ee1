# A concurrent deletion postponed the freeing of unlinked files

- **Found by:** `TestFileUnlinkedInAnotherSiteLivesUntilClose`, which failed once: an unlinked file still existed after 30 s, not 20.
- **Cause:** A mount deletes a page of the removed area in one transaction. If another mount or a node had deleted one of those
  files, the whole page waited for a new grace period. The failing run was not traced; no other path delays a deletion without a log line.
- **Fix:** The mount lists the page again at once.
- **Test:** `TestCleanupContinuesAfterConcurrentDeletion`.
- **Cost:** One listing for each conflict.
