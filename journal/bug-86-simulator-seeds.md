# Groups that never elect, and few seeds on the final code

**Found by** the simulator: partial-partitions.md.

Seeds from 1,000,000,000 on are now biased. Each round has partial partitions, cut links, restarts and changes of voters, and ends with a lasting partition.

**Seed 709791** was the one failure in about 20,600 seeds on earlier protocols: a group had no leader for 6 s. Five voters were left, three of them in the
grace period of a restart. One voter had used its only yield of the term while nobody could win. When the period ended, it and the better
candidate campaigned within 2 ms and split the vote, and the backoff had grown to 4.8 s.

**Fix.** A voter yields a second time if the two campaign at once. Yielding every time was rejected, because a candidate that cannot win
could then block the others. It costs one more campaign timeout in that case.

**Test.** `TestCandidateThatHasYieldedYieldsToSimultaneousCampaign`. That seed and 20,000 new ones pass on the final protocol, 5,000 of them biased.
