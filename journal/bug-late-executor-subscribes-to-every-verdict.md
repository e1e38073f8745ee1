# The executors of a directory's partition fall behind, and stay there

**Found by** a model, in the metrics of [three full sites at the peak](time-at-full-size.md). A few executors of each site used 2.2 cores instead of 1.5, held their lock for 65% of the time instead of 35%,
applied the log 300-600 ms late, and shed lookups. They had no more keys or lookups than the others. No profile of one was taken, so the cause below is shown in the model only.

**Cause.** An executor that waits 34 ms for a verdict pulls it, and the pull subscribes it for 2 s. The subscription covered every transaction in which its partition takes part, also those on which it has no vote.
The partition of a top directory takes part in all writes. So one late verdict brought it those of every write, from each replica that it had asked, and that made the next one late.

**Fix.** Only the subscription of an executor that creates a parent directory covers verdicts without a vote. That request was already distinct, so no message has changed.

| `TestScaleModel`, 27 nodes a site, 21,000 commits/s, pauses for 30% of the time; one run each | Verdicts a second at the busiest executor | At a typical one |
| --- | --- | --- |
| Before | 16,700 | 4,700 |
| After | 4,900 | 4,600 |

With every source subscribed, as after the creation of the directories, the busiest got 3.8 verdicts for each commit, 17 times as many as the typical one. The model has no CPU time, so its latency did not change.

**Cost.** An executor that creates directories while its site has no replica of the deciding partition pulls each group of verdicts from another site.

**Wrong guesses.** I first suspected that the directory's partition decodes the creators of every batch, and then the mounts' refreshes of directories. Profiles of 45 local nodes showed neither.

**Test.** `TestOnlyCreationOfParentSubscribesToVerdictsWithoutVote`.
