# Partial partitions

Figures are from `internal/simulation`, at round trips of 20, 30 and 40 ms, unless they say otherwise.

## Problem

In seeds 5043962 and 5069838 of 0d6b3d3 a site plus a node were cut off, and a node that joined afterwards reached both
sides. With it each side had five voters. The members of the roster must all hear each other, and the planner admitted any
node that heard the current members. The cut-off side happened to join first, and two connected sites refused for as long
as the cut lasted.

The random faults made such a cut only by that accident. With a directed cut it is the usual result: a control leader on
the cut-off side keeps its quorum through the bridge, does not hear the other side, and evicts it.

## Options

| Option | Result |
| --- | --- |
| Forward reports and receipts through the bridge, so that both sides serve | Not built. Every lease and receipt would need routing, and all commits would wait for the longer path |
| The bridge refuses to follow a leader that hears few voters | Not built. It costs an election timeout, and does not change a roster that is already in place |
| **The planner compares whole sets of voters, and the control group follows the voter that sees the best one** | Chosen |

## Rules

A set of voters that all hear each other, and that each reach a quorum, has a *coverage*: a site adds 10 for two voters and
12 for three, up to a total of 24. So majorities in more sites win, and then whole sites. The cap keeps a roster of
two whole sites, or of three majorities, from ever being given up. Nine voters have 512 subsets, and none is enumerated
while all of them hear each other.

| Rule | What fails without it |
| --- | --- |
| Members that keep a better set out are evicted, once that set has been the best for the eviction timeout and for its nodes' probation | `TestH11ConnectedSitesServeDespiteBridge`, `TestH11RandomCutsKeepTwoSitesServing`, and `TestBridgedPartitionKeepsMajorityServing` on real processes |
| Each voter reports the best coverage that includes it, and the control leader yields to a higher one after 500 ms | The first two of those, and `TestFlappingBridgeDoesNotFlapRoster` |
| Of the two ends of a silent link, the one that allows the lower coverage is evicted | `TestH11BridgeEvictsMinorityFirst` |
| An executor that some member does not hear counts as lost | `TestH7ExecutorsBeyondBridgeAreCopied`: the bridge could truncate its log, and the other members could not |
| A restarted voter ignores a better log whose voter has been unable to win for 3 s. It now [adopts that log](bug-36-rolled-back-site.md) instead | `TestH21BridgeIgnoresBetterLogThatCannotWin` |
| A voter that hears no quorum of the map's voters does not campaign | `TestH22SideWithOnlyOldVotersElectsNoLeader` |
| A leader counts as one that can only send only if it also lacks a quorum of its group's voters | `TestH21LeaderWithOnlyOldVotersLetsBridgeCatchUp` |

Both moves strictly raise a coverage, so neither repeats while the links stay as they are. Coverage does not rank the
candidates of an election: during a failover the voters would rank them differently, and split the vote.

The rule on better logs came from adding bridged partitions to the random faults, where 2 of the first 1,500 seeds had a group that
never elected. It gives up evidence that H20 used, so it waits as long as for a voter that does not answer at all. Ignoring
any better log after a timeout is simpler, but would also pass over a voter that is merely slow. Ignoring one as soon as it
reports no quorum is unsafe: when a partition ends, the first report of the voter with the committed entry still says so.

The rule on campaigns came from seed 6020959 of daf4425, and from six of 800 seeds that were biased towards restarts and
changes of voters. A stream's old configuration gave the cut-off side a quorum through the bridge. Its leader heard no quorum
of the map's voters, so the bridge ignored it as a leader that can only send, and the side elected another, again and again.
All seven seeds pass with the rule switched on at the start of the cut, and fail as before with it off. In biased
seed 7001072 of 9a35aec the map replaced the bridge just after such an election. The bridge ignored the leader before it
had caught up, and then waited 3 s more to pass over that leader's log. The last rule fixed that seed, switched on at the
election. With it a leader on the cut-off side is no longer a deadlock, but still costs a second election.

The first version of "able to win" counted every peer that reported itself as a voter. In biased seed 7004619 of f036b02 a
replaced voter made the fifth, and the bridge waited for a candidate that could not win. Only the candidate's own
configuration counts now (`TestH21ReplacedVoterGivesNoQuorumToWinWith`). The seed's trace is the same for the first 4 s of
the cut, and then the group elects.

A single voter of a third site first added 1 to the coverage. In three biased seeds a second bridge then moved the roster
from 3+2 to 3+2+1 on the other side, which gained no site, so it now adds nothing. Those seeds also showed a mistake in the
new fault: a node that was added during the cut reached both sides, so that both had a majority of sites. The fault now
cuts such nodes too.

## Measurements

| Run | Result |
| --- | --- |
| Five cuts, each in three directions, 4 seeds: the longest time without a commit on the far side | 0.09 to 2.19 s, median 0.66 s |
| Random cuts of the links of a site plus a node: 400 seeds, and 200 with a restart of the whole cluster | Two sites served in all, with no later election or change of the roster |
| Nine real processes on a shared 32-vCPU machine, three runs | The far side was ready at the first check, 2 s after the cut |

My first test on real processes passed without the fix, because the far nodes sent their clients' requests through the
bridge. It now also requires those nodes to be ready.

## Limits

When both sides have equal coverage, as when the bridge is in the site of the extra node, the side that is in the roster
stays. A majority of sites serves either way. `injectOutage` expects one particular side, and biased seed 7001003 of 9a35aec
failed for that reason alone: a node was added to that site during a lasting partition, took a vote and reached both sides.
The lasting partitions now cut such a node too. Nodes that are added to the other sites still bridge them, and the checks
are unchanged.
