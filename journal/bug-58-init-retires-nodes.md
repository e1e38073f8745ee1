# `init` retired every node that the topology omitted

- **Found by:** the operations tester (a model).
- **Scripts:** `init_typo_blocks_founding`, `rotation_cuts_off_unlisted_node`.
- **Symptom:** A corrected typo left a founding voter that never existed. Running nodes that one run omitted could not be listed
  again, got no new certificates, and were cut off by a rotation of the authority.
- **Cause:** `assignIDs` marked each unlisted node as removed.
- **Fix:** `init` refuses such a topology before it writes anything, and names the remedy. `cluster remove` also takes a node that
  has never joined, which otherwise could not leave the file. A node that an earlier release marked, and whose certificate is not
  revoked, can be listed again, and until then the rotation's check refuses.
- **Tests:** `TestTopologyThatOmitsANodeChangesNothing`, `TestNodeThatAnEarlierReleaseRetiredCanBeListedAgain`,
  `TestSlipsWithTheDeploymentDirectoryAreRefusedOrUndone`. `TestSecondRunKeepsIdentitiesAndNeverReusesAnID` relied on the bug, and
  now removes its node first.
- **Rejected:** A flag that replaces a founder in a cluster that never started. `init` cannot tell that, and a new directory does the same.

## Leads

- **`init` from an old copy of its directory gave a node ID again.** Before it adds nodes, `init` now compares the directory with the
  cluster's map, which costs 2 s if no node answers. Each node also refuses a peer whose name is not that of its ID in the map. The last
  test above shows both.
- **A draining node always counted as ready.** Commit 40dafe5 had fixed it: `checkReady` exempts only a node without a vote or a
  partition. This was checked by reading, and has no test of its own.
- **`drain` and `remove` said that a node with a frozen disk had "just started"** (the upgrade tester, a model). The refusal stays, since the
  node still answers and cannot give up its blocks. It now says to stop the process: `TestRefusalToRemoveAStalledNodeNamesTheRemedy`.
