# Executors that pause at the same time are copied

**Found by** a model, when an unrelated change moved the timing of `TestStarvedExecutorsAreNotCopied`. It failed for 4 of 50 seeds with that change, and for 2 without it.

**Cause.** A node counted as [starved](slow-executors.md), and so was not copied during a short silence, only if it heard every member at that moment. Nodes on the same slow host pause together, so each had a silent link to another.

**Fix.** A stall, which the process measures itself, counts if the node hears a quorum of the voters within that stall and 250 ms. Lag still counts only with every link up, because a cut link causes lag too. 49 of 50 seeds pass. In the other, the copies follow the first eviction of the run, possibly before any stall was reported; that was not analyzed. With later changes, seeds 1 to 60 all pass at `00d2e14`; which change removed that case is unknown.

**Test.** `TestStallCountsAsStarvationUnlessNodeHearsNoQuorum`.
