# A node won one term twice

**Found by** a public report, and shown on real processes by the core tester (a model): `raft_term_reuse`.

**Symptom.** A candidate with a hung disk won a term, lost power and won it again. A neighbor then answered `free` for an
acknowledged `sold`.

**Cause and fix.** The Raft library requests votes before the candidate's term is synced. `Group.Process` now holds `MsgVote`
until that sync ends (H29), which costs one more sync in each election. [unsynced-state.md](unsynced-state.md) has the options.

**Tests.** `TestH29CandidateDoesNotWinTermTwice`, `TestH29NoVoteIsGrantedForUnsyncedState` and
`TestH29InterruptedElectionsHaveOneWinnerPerTerm`. The script now ends in its set-up, where it waits for the frozen candidate's
election: that election is what the fix forbids.
