# A write waited about 1 s when the nodes of its site paused in turn

- **Found by** a model acting as tester ([the case](limits-hot-spots.md#traffic)): each of a site's three nodes was paused for 1.5 s, one every 2.9 s. Only clients of that site waited, for 0.9 to 1.0 s.
- **Cause.** The probation doubles with each eviction, so after a few rounds two voters of the site were outside the roster, and passed their commits to the third. When that paused, its client
  moved to one of them after 150 ms, which sent the commit to the paused node again. A router leaves a voter early only if its replica [suspects](silent-voter.md) it. That took the replica's own
  suspicion, which only a member forms, or that of both siblings, of which it is one. So it waited for its hedge of 700 ms.
- **Fix.** A voter outside the roster suspects a sibling that any member suspects, once that has missed a heartbeat here too (`isSuspectedWithoutSiblings`).
- **Result.** Six clients wrote and read every 20 ms. Before, three calls in 15 pauses took 0.51, 0.94 and 0.97 s. After, none in 18 pauses took over 0.45 s. Each is one run.
- **Wrong guess.** I looked in the consensus first. The simulator has no router, and its slowest write in twelve such runs took 0.42 s.
- **Cost.** None known. The suspicion only steers the requests and the log subscription of a process that holds no lease.
- **Test.** `TestVoterInProbationSuspectsItsPausedSibling`.
