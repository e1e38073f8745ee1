# The stall after a site's loss, and the slowest commits

## The stall

Writes stalled for 0.8 s when a site died. That was 500 ms of silence, a lease of 600 ms beside it, two commits of the
control group, and a wait for a heartbeat of 100 ms before each step.

| Option | Status |
| --- | --- |
| Shorten every timeout to 300 ms | Not built. With heartbeats of 100 ms a pause of 200-300 ms would evict its node, which under the Pareto model is about 2.4 times as frequent |
| Heartbeats of 50 ms | Not built. They go from every process to every other, and an idle cluster pays for them |
| Take a closed connection for a death | Not built. It does nothing for a power loss, a pause or a partition, and the lease must still end |
| **280 ms only when all voters of a site are silent; a lease of 400 ms; polling every 10 ms meanwhile** | Chosen |

Five voters must report the silence. A planner that trusted its own would take a cut link for a lost site. A voter sends
an early heartbeat when it begins to suspect the site, and when its last grant ends. The poll does not run whole
heartbeats, because Raft's quorum check and the subscriptions count those. It ends after a second, so the two remaining
sites have the ordinary timeouts for the rest of the outage.

Simulated stall in ms, ten seeds a cell, before and after. Site 0 leads the control group, whose election must precede
the revocation. `go test ./internal/simulation -run SiteLossStalls -v -seeds 11-20`:

| Site | Crash | Pause | Partition |
| --- | --- | --- | --- |
| 0 | 908-1,025, then 525-561 | 909-1,026, then 524-571 | 903-1,022, then 518-547 |
| 1 | 762-834, then 449-485 | 762-834, then 449-485 | 733-805, then 433-459 |
| 2 | 750-819, then 429-462 | 748-819, then 428-463 | 724-794, then 420-447 |

Nine real processes on 8 vCPUs, through the client: killing site 1 stalled writes for 725-818 ms in nine runs at 25,000 or
30,000 operations/s. Afterwards, in one run each at 15,000/s, it was 466 ms; a pause gave 446, a partition 463, and killing
site 0 gave 563. The two kills rejected nothing. Rejections at 120,000/s were not measured.

The three parts were not measured apart: each alone leaves the stall to the slowest of the others.

The cost, in six simulated runs of ten minutes in which each of nine nodes pauses twice a second (Pareto, minimum 1 ms,
alpha 1.5, at most 500 ms). `-run IndependentPauses -v -seeds 11-16`:

| | Evictions | Time that running nodes had no lease, of 9 hours |
| --- | --- | --- |
| Before | 4 | 4.1 s |
| After | 4 | 4.7 s |

That model has no correlated pauses. An interruption of a whole site's network for 280 to 500 ms now evicts the site,
and did not before.

**What failed.** With the shorter lease alone, a node that resumed from a pause of under 400 ms refused a transaction in
the test with 45 nodes. A transaction needs no lease, only a member that will learn its outcome. A node now refuses only
200 ms after its lease has ended, which is when it did before.

## Commits of 110-250 ms without a fault

The guesses were the collector and the host. A build that logged slow log writes, late timers and collector assists ran
`booking.yaml` four times on 8 vCPUs. Two runs had one second with a commit p99 of 241 and 459 ms. In both, a log write
had spent 100-305 ms after its sync in reclaiming truncated segments, once on eight voters together. Each segment is a rename,
a sync of the directory and often a deletion of 16 MiB, and one truncation can cover dozens. Both events came about 10 s
after the preload, so whether a run's p99 shows one depends on when its warmup ends.

A write now reclaims one file. A goroutine for it would need a lock on the spares and a place in the simulator's schedule.
The cost is that a log that becomes idle keeps its surplus files until further writes. The logging build was not run again
after this change. [node-cpu.md](node-cpu.md) has three more causes, and moves the deletions to another thread.

## One node and its mount

`scripts/figures.sh DIR 'node_share 2700'` has no valid result yet. On 8 and on 32 vCPUs the three mounts carried only
about 1,800 operations/s each, with 0.25-0.29 cores in the node and 0.69-0.77 in the mount. Both machines gave 335
commits/s, and the load average on the larger rose to 1,500 while the run used about 5 cores. That suggests callers queued for a
directory's lock in the kernel, but it was not confirmed.
