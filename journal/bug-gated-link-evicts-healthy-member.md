# Half a second of silence between two executors evicted a healthy one

- **Found by** a model, in the logs of a run on 900 nodes. Nodes without any lag were evicted because they had not heard one executor of another site for 507 to 544 ms.
  On twelve real processes, each of three cuts of such a link for 0.8 s caused an eviction.
- **Cause.** The planner held that stability needs every link between members. A [gated](site-gates.md) member sends its receipts only to its gate, so no write waits for a link between two of those,
  and 81 metadata nodes have 2,556 such links. If only one node still reports the silence of another that has paused, the two tie, and the one farther from the planner goes.
  A silence of 250 ms toward any member also restarted the probation of a node that waited to join.
- **Fix.** Each timeout of a link between two gated nodes is 1.5 s longer (`isLinkSilent`). The same three cuts evict nobody. A lasting cut still does, because each process truncates its log by the executors that it hears.
- **Cost.** Across a link that is really cut, lookups are hedged and verdicts are pulled elsewhere for 2 s instead of 0.5 s.
- **Tests.** `TestSilentLinkBetweenGatedMembersEvictsOnlyIfItLasts` and `TestGatedNodeJoinsBesideBriefSilenceOfAnother`.

A gated member that the voters do not hear for 500 ms is still evicted, so a host that often pauses for that long still changes the map each time. The run on 900 nodes was not repeated for this fix.
