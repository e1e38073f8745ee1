# The drain of a lost site's node was refused

- **Found by** a model acting as tester, who followed "A site is lost" in a cluster of nine metadata nodes. `cluster drain` refused, so each block kept two copies for an hour.
- **Cause.** The command and the leader both required three other metadata nodes in the site, although a site in which no node is up has no vote to lose.
- **Fix.** Both accept the drain of a node in such a site. `cluster remove` still needs the three successors, and the node keeps its vote until one exists.
- **Cost.** None.
- **Tests.** `TestEveryNodeOfLostSiteCanBeDrained`, `TestVoterOfLostSiteCanBeDrainedButNotRemoved`.
