# Repair that a site shares, and that an outage does not start

**Problem.** Computed for e1d72aa: a wiped 20 TB node fetched everything itself at 64 MiB/s, for 83 hours. One damaged block kept a node unready as long.
A site that was down for 30 s started 4 PB of copying, and its return read 12 PB unpaced.

## Spreading

| Option | Result |
| --- | --- |
| Only lift the rate | One disk at 200 MB/s still takes 28 hours |
| Keep a wiped node out of the map until it is refilled | Needs a new state in the control group, and a rule for leaving it |
| **Overflow to the next node in the group's ranking** | Chosen. A lane of the repair queue holds 2 GiB. What it refuses goes to a node that differs for each group, and later moves back inside the site |

A small repair fits the queue and is copied once. A large one is written twice, but crosses the WAN about once. The helper does not overflow further,
or a wiped site would spill into the other two. Holders ask the helper and a draining predecessor for their copies, so a drain or an added node counts as a move,
and not as lost redundancy.

`BenchmarkRepairOfAWipedNode` gives each disk one write of 400 ms at a time, and reports the time to full redundancy as a multiple of one disk's speed:

| Nodes per site | Nodes with blocks | Measured | Limit by the busiest helper, with 65,536 groups |
| --- | --- | --- | --- |
| 1 | 1 | 0.99 | 1 |
| 3 | 3 | 2.1 | 2, plus the node itself |
| 6 | 6 | 4.8 | 4.9, plus the node itself |
| 15 | 12 | 8.7 | 10 |
| 27 | 24 | 10.9 | 20, but the run has only 300 blocks for 23 helpers |
| 300 | 300 | not run | 54 for the median node, 29 for the worst |

**Extrapolation.** At 200 MB/s a disk, 20 TB on 300 nodes take 31 to 57 minutes, and 78 under the default budget of 4 GiB/s. That needs 34 Gbit/s into the site.

**Wrong guess.** With writes of 100 ms the speed seemed to level off at 6 disks. That was the CPU: 81 nodes in one process on a machine with a load of 157.

## Deferring

The nodes stay *out* after 30 s, because executors must move then. Only the holders' offers of second copies wait. Options for the clock were the control group's
(a new field of the map) and each holder's own. The latter was chosen: a restart only restarts one of two holders' timers.

- The first node of a returning site is the target of all its groups. So the outage lasts until half of the nodes are back.
- A holder that is no target never defers, since it may drop its copy only at 2+2.
- With a site down, a node that is merely silent leaves one reachable copy. That starts nothing: it is expected back, and is out after 30 s otherwise.
- After a longer outage, two nodes drop their copy of each block, and each had all three targets read theirs. A target now remembers a verification for the
  map version, for at most an hour, which halves the reads. They also pass the device's pacer.

## Pacing

The limit on bytes in flight that uploads use (`DelayLimiter`) is reused twice: for fetches, by the queueing delay of pings, and for background operations on a
device, by its clients' latency less the transfer time. Both have a floor, so repair never stops. In a model of a device with 5 ms operations and 32 background workers,
clients wait under 53 ms instead of 160.

The site's budget was first a fixed share for each node. At 4 GiB/s and 300 nodes that is 14 MiB/s, and the busiest helper's 370 GB would take 7 hours while half of the nodes
idle. So one node of the site grants 4 MiB at a time. Without it, or before version 5, nodes fall back to the fixed share.

## Damage

The whole disk is still verified, and `status --check` fails until then: a disk with one bad sector is the likeliest to have more. Only readiness changed.
The verification starts with 4,096 evenly spaced copies, and that many intact ones in a row bound the damaged share by 0.12% at 99% confidence. That is 80 s at 200 MB/s.
