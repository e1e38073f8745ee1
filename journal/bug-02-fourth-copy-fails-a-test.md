# A test of compaction failed on a legal fourth copy

- **Found by:** `TestPacksThatPartitionsShareAreCompactedAndCollected`, once in CI under the race detector: 3,222,000 bytes on disk, not 3,000,000.
- **Cause:** The test was wrong. One partition's pack has exactly 222,000 bytes. A write to a slow site is acknowledged with 2+2 copies, and
  the reconciler returns to 1+1+1 later. With one site's syncs delayed by 400 ms, all five packs had four copies, in 3 of 3 runs.
- **Fix:** The test requires at once that no garbage remains, and then waits for the same exact size, without another collection.
- **Review:** A reviewer (a model) confirmed that it fails if compaction or the sweep omits one partition or one copy. It also found that a
  slow copy can arrive after its block's sweep, and stays until the next collection, so the test first waits for the original packs.
- **Cost:** None. The product is unchanged.
