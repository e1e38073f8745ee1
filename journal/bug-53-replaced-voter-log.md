# Bug 53: a replaced voter never dropped a log segment

**Found by** the core tester (a model), with `replaced_voter_never_drops_log_segments`.

**Cause.** Its uncommitted entries are never applied, so they are never truncated. Segments are dropped in order, so all later ones stayed.

**Fix.** If the oldest segment must stay and the last one has no entries, the log replaces the last one by the summary of its
state, with a rename, and continues in it. The file begins at the same write as before, so recovery still detects a missing segment. The format is unchanged.

**Tests.** `TestEntryThatNeverCommitsRetainsNoLaterSegment` failed without the fix. `TestFailureAtEachStepOfARewriteLosesNoWrite` and `TestRewriteKeepsADiscardOfEntries` guard it.

**Cost.** The segments with the uncommitted entries stay until the node votes again.

**Rejected by reasoning.** Discarding the entries needs proof that the node has left every configuration. A mistake there would lose acknowledged writes, to save a few segments.
