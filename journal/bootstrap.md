# Empty disks do not create a cluster

**Problem.** Nine initial members with empty disks and a member list from before the spares were added have exactly the state of a new
installation. They created a second cluster while the spares were down ([bug-35-founded-twice.md](bug-35-founded-twice.md)). Three earlier fixes each
added a check of the disks. None can decide this case, since the missing fact is the operator's intent.

**Decision.** The replica creates a cluster only under a permission that lasts one second. The checks of the disks stay, against a mistaken
command. `cluster bootstrap` sends the deployment's current metadata nodes, and a node with an older list refuses.

| Option | Result |
| --- | --- |
| The command alone | Safe. Every script that runs `init` and starts the nodes on one machine would hang |
| A flag or setting of `node` | Rejected: it stays in the unit file, which is the known failure of `--initial-cluster-state new` |
| A token among the node's files, deleted at the bootstrap | Rejected: reinstalling a host from `nodes/NAME` or from configuration management brings it back, and the systemd unit cannot write to `/etc` |
| The same with an expiry | Rejected: it is reusable until then, and depends on wall clocks |
| The command, and a token that stays in the deployment directory | Chosen. The node's files hold only its path and its file identity (inode number and birth time). It exists once, a restored copy is invalid, and the node must delete it durably before it acts |

The reference is a file of its own, because the previous release refuses an unknown key in `node.yaml`.

**Cost.** An installation on several hosts needs one more command. So does a first node that crashes between deleting the token and writing its log.

**Wrong guess.** That the command could use the ordinary admission of administrators. A node refuses them until it has read the revocations, which
needs a cluster. This one method is exempt, and revocations in the node's directory and credential file still apply to it.

**Tests.** `TestInitialMembersWithOldMemberListCreateNoSecondCluster` in the simulator, and `TestEmptyDisksCreateClusterOnlyOnRequest` and
`TestBootstrapIsRefusedWithOldMemberList` on processes. The three older scenarios now run with an operator who repeats the command at every start.
