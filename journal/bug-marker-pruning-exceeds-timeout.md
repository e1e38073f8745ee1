# A batch of deletes blocked beyond `Timeout`, or left deleted markers

- **Found by:** the clients tester (a model).
- **Symptom:** An `Apply` of 1,000 unordered deletes in a tree of 2,000 directories took 14 to 18 s. With a deadline of 5 s it returned nil,
  and 379 deleted markers remained. Commit 7b03bd1 took 54 ms.
- **Cause:** `pruneMarkers` removed the kept markers serially, each with a commit across the WAN, and its first error dropped all the others.
- **Fix:** It prunes 64 directories concurrently, as S3 does. Before the deadline, an error affects only its own directory.
- **Tests:** `TestKeptMarkersArePrunedConcurrently`, `TestFailedPruningLeavesOnlyItsOwnMarker`.
- **Scripts:** `marker_pruning_exceeds_timeout`.
- **Cost:** Up to 64 concurrent commits per client. By estimate, a call that empties over 10,000 kept markers still exceeds the default `Timeout`.
- **Rejected:** Stopping at `Timeout` would leave deleted markers in listings. With one transaction for all markers, one busy directory would keep the others.
- **A regression,** shown by a tester (a model) with `concurrent_pruning_leaves_markers`: 32 callers overloaded their own client, and about 1,000 markers remained. The limit is now
  for each client; `TestCallsOfOneClientShareTheLimitOfMarkerRemovals`.
  With 200 concurrent batches of 64, one then takes up to 15 s.
