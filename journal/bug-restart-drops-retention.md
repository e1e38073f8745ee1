# A node's restart let a collection delete an open reader's blocks

- **Found by** the operations tester (a model). Script: `node_restart_collects_blocks_of_open_reader`.
- **Symptom.** A slow `get` of a deleted key failed with `ErrExpired`.
- **Cause.** A collection asked only the members of its round for retained blocks. A node that had restarted, or had missed the round's
  start, was never asked again, although clients renewed their blocks on it.
- **Fix.** Before the sweep, such nodes begin the round, and all are asked again after another `collect_grace`. No message changes.
- **Test.** `TestCollectionKeepsTheBlocksThatARestartedNodeRetains`.
- **Cost.** A node that starts during a round postpones its sweep by `collect_grace`, and a silent one by up to 10 s.
- **Limits.** A node joins one round at most three times. One that is down at the round's start and again just before its sweep causes no wait.
- **Related.** [A cut link](bug-cut-link-drops-retention.md) had the same effect.
