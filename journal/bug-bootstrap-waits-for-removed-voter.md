# `bootstrap` waited for a removed voter

- **Found by** a model acting as tester, who replaced an initial voter, lost all disks, and bootstrapped with the current files. The command waited until its timeout for the removed node.
- **Cause.** Every node derived version zero of the cluster map from the members of the first bootstrap, removed or not. Its nine voters must all answer.
- **First fix.** The command refused, and asked for a new deployment directory.
- **Fix.** Once one of those members has been removed, version zero has the current members, and the first current metadata node of site 0 creates the cluster.
  Nodes with older lists need not agree on version zero: it only tells a node whom to contact, and the creating node's map replaces it. That node still waits for an empty disk of every listed metadata node.
  A removed storage node no longer returns in the new map either.
- **Cost.** None.
- **Test.** `TestBootstrapUsesSuccessorOfRemovedVoter`, on real processes. It replaces the test of the refusal.
