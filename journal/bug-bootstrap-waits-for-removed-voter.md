# `bootstrap` waited for a removed voter

- **Found by** a model acting as tester, who replaced an initial voter, lost all disks, and bootstrapped with the current files. The command waited until its timeout for the removed node.
- **Cause.** Every node derives version zero of the cluster map from the initial members, so that old and new member lists agree on it. Its nine voters must all answer.
- **Fix, in part.** Once every other metadata node has answered, the command refuses, and says that a new cluster needs a new deployment directory.
  The old files still cannot create a cluster: that needs a first map which the nodes agree on, instead of one that each derives.
- **Cost.** None.
- **Tests.** `TestBootstrapDoesNotWaitForRemovedVoter`, and the expected failure `TestBootstrapUsesSuccessorOfRemovedVoter`.
