# Moving slots to added metadata nodes

## The problem

The partition count was fixed at founding, and only whole executors moved. A cluster founded with three partitions could
use at most six metadata nodes in a site. It has to grow from 9 to 45 under load, with the data of the first release.

## Options

Only the last was built. The first two were rejected by reasoning.

| Option | Why not, or why |
| --- | --- |
| Hand a slot from one partition to another at a log timestamp | Routes depend on the timestamp, but a batch is marked pending and relayed on receipt, before anyone knows whether the move precedes it. Both partitions must agree on when the slot's state has arrived in every site |
| Split in place at a log timestamp, then move whole executors | The same routing problem. The partition stops until its store is cloned, and each record is rewritten twice: to purge the other half, and to move |
| **Copy each part from its parent at a log timestamp, and run both** | Nothing stops, each record is written once on its final node, and the existing copy does the work |

## How it works

1. **Routes never change.** Slots form 60 fixed groups (up to 64 for other founding counts), and routes and verdicts are
   masks of groups. Partition i of n owns the groups congruent to i, which are the same keys as in the first release.
2. **A part is one more replica of its keys.** It takes its parent's records, decisions and verdicts as of one log
   timestamp (H1, H6) and executes the log from there. Parent and part are deterministic and both may answer, so no
   safety property depends on when the map exchanges them. Bindings end when one of a node's executors stops (H18).
3. **The parent is deleted last**, when the parts are durable on a set that satisfies I1.
4. **The planner starts a split** when the median site's node count has been constant for a third of `replace_after` and
   the executors would spread worse than 80%. Failures do not change that count, nor does replacing a node in one site.

The costs: executors do twice the work until the parents stop, each part's copy scans all of its parent's keys, there
are at most 60 partitions, and partitions never merge.

## What had to change to make overlapping executors agree

- A verdict is now kept whenever a transaction spans two groups, even inside one partition, because a later part needs
  its sibling's share. `TestH6PartNeedsVerdictsFromInsideItsParent`.
- A part inherits decisions that its sibling made, but only those before its copy. If a client reused an ID for other
  keys, two replicas of a part would disagree. A decision therefore answers only submissions that share a voter group.
- The running hash depended on the history. It is now a sum over records, kept by group. A first version had each part
  recount its records when it opened, which for a large part takes longer than the log is kept.

## A copy that the log cannot outrun

The old copy read one snapshot and then needed the log from that snapshot on. The log keeps 256 MiB, so under writes a
copy that took minutes would have started over for ever. The sender now walks its live store and forwards each
checkpoint's writes to the keys that it has passed. The copy ends at the sender's newest checkpoint.

## Checks

- `TestI2PartsMatchTheirParents`: two copies of each part, from moving checkpoints, with restarts and reused IDs.
- The simulator splits in most seeds that have four or more metadata nodes per site. `TestClusterGrowsUnderFaults` grows
  from 9 to 12 to 24 nodes with a round of faults after each step; seeds 1-80 passed.
- `go test ./internal/faulttest -run NodesJoin -grown-nodes-per-site 15`, one run on a shared 32-core machine: 9 to 45
  processes and 3 to 12 partitions in 23 s under load, with no write stall until the test killed a site, and a valid
  history of 87,063 accesses.
- `TestReleasedDataSurvivesSplit` does it to the data directories of the first release.

The simulator found that evening out 27 nodes took over 30 s with one move per site at a time. Each node now receives
one at a time.

At 100 million objects on nine VMs, a split from 3 to 6 partitions took 4 min 18 s under 2,000 operations/s with no
failure or violation, but outside the latency SLO. See data-size.md.
