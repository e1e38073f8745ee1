# A drained site that returned passed `status --check`, but took no blocks

- **Found by** a model acting as tester, who drained the three nodes of a lost site and started them again, as "A site is lost" said. The check passed, and after the loss of another site every write of a block failed. With one drained node the check failed, but named only the count of voters.
- **Cause.** Since the drain of a lost site's nodes is accepted, a voter can be draining without a successor. It takes no blocks, and `status` had no risk for that state. Neither did the documented steps end the drain.
- **Fix.** `status` names each running, draining voter of a site with fewer than three other metadata nodes as a risk, with `cluster drain --cancel`. The steps include that command.
- **Second fix.** A write to a site without any target uses that site's running voters. They cannot be removed before the site has three other metadata nodes, so no drain can finish under such a write.
  The targets are unchanged, so the copies move to the other sites when those can take them.
- **Rejected.** Cancelling the drain on the node's return would override an operator who is retiring the host. Writing to any draining node would race with its removal.
- **Remains.** Until the operator cancels the drains, settled blocks have two copies in each of the other sites and none in that one, and `status --check` fails.
- **Cost.** In that state each new block is moved once.
- **Tests.** `TestDrainingVoterWithoutSuccessorIsRisk` and `TestReturnedDrainedSiteTakesBlocks`.
