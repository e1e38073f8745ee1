# Values outside the log

## Problem

Every voter receives the whole log, and with booking.yaml's sizes 93% of it is values. In the scale model, links of 75 MB/s
carry 18,500 writes a second, against a target of 120,000. With 16-byte values they carry the target, so that is the roofline.

Model figures are from one seed: 45 metadata nodes, a site down, 30 ms between the other two, 3 ms inside a site, and the
seconds after the backlog of the start has drained. The model has no CPU time, and omits a commit's two hops before its coordinator.

```sh
go test ./internal/simulation -run ScaleModel -v -args -model.rate 1620000 -model.duration 5s    # about 10 GB
```

## The two designs

- **A: store, then order.** A coordinator writes the values of 8 ms as one block, and submits the transactions once that
  satisfies I1. Executors see ordinary stored extents, as for a large object. There is no recovery and no new format.
- **B: both at once** (`8f723d7`, reverted by the next commit). A transaction names its pack and the holders. Executors
  evaluate it once a certificate has arrived in a later batch. If none comes they fence the holders, and order a decision.

| 120,000 writes/s offered | Committed | Busiest voter, MB/s | Commit p50 / p99, ms | Lookup just after a commit, p50 / p99 |
| --- | --- | --- | --- | --- |
| Values in the log | 18,500 | 63 | 2,200 / 2,330 | |
| 16-byte values in the log | All | 35-38 | 78 / 108-113 | 2 / 21 |
| **A** | All | 29 | 111 / 125 | 4 / 18 |
| B | All | 35 | 73 / 86 | 40 / 59 |
| **A**, pausing holders | All | 29-31 | 111 / 125-153 | 4 / 18 |
| B, pausing holders | 99,000-131,000 | 50-55 | 190-307 / 269-607 | 170 / 270-300 |
| B, pausing holders, 3+3 of them | 100,000-125,000 | 48-53 | 109-271 / 169-776 | 40-166 / 190-300 |

With `-model.pause-holders` each holder stops twice a second for a Pareto-distributed time, as in docs/scaling.md.

**A is the default.** B is 38 ms faster on quiet machines, but a late pack stops the applied timestamp of every partition
that it touches. With 12,000 copies a second some pack is always late. In A a late pack delays only its own 40 transactions,
which hold nothing yet. B is not kept behind a switch: it is 900 lines in the executor, the log format and the block store,
and in its present state it collapses.

That verdict is on this B. Two of its costs could be removed. Every blocked executor recovers a pack by itself, so
recoveries multiply the load that caused them. And a transaction is retired only when its decision is committed, which is the
lookups' 40 ms. I chose that because it keeps checkpoints, copies and collection behind every undecided pack with no further rule.

### Real processes

36 nodes, 27 of them with the metadata role, on one 8-vCPU VM with the disks in memory and a site down. One run each, with
smaller data sets than the workloads', `max_log_rate: 1` and `pack_interval: 8ms`. No run had a violation.
`scripts/limit-links.sh` limits the requests and log messages that a node receives, since loopback cannot tell senders apart.

| | In the log | A | B |
| --- | --- | --- | --- |
| booking.yaml at 10,000/s, 75 MB/s: commit p50 / p99, ms | 39 / 51 | 75 / 92 | 51 / 66 |
| Cold read, which includes a version's first | 0.3 / 1.3 | 1.0 / 6.9 | 1.1 / 7.5 |
| Read of a key that is being written | 0.3 / 16 | 0.8 / 19 | 1.4 / 56 |
| CPU seconds of all nodes | 29 | 53 | 59 |
| booking-writes.yaml at 5,500/s, 12 MB/s: failed of 55,000 | 7,149 (void) | 0 | 36,302 (void) |
| Commit p50 / p99, ms | 325 / 2,216 | 135 / 285 | 1,097 / 5,997 |
| MB that a surviving voter received, with a preload of 30 | 200 | 50-56 | 96-105 |
| CPU seconds of all nodes | 54 | 68 | 67 |

The second workload saturates the VM's processors, and in the void runs the generator fell behind. An earlier pair at
6,000/s gave 313 / 1,998 ms in the log and 93 / 118 ms with A, whose run was void then.

The first workload shows why packing must depend on the load: a pack held one or two values, and cost about 4 ms of CPU
time with its four files and its reads. At the target a pack holds 52 values.

## What each change gave A

| Change | Commits/s | Busiest executor, MB/s | Commit p50 / p99, ms |
| --- | --- | --- | --- |
| `8c63583`: the coordinator sends all four copies | 19,400 | 35 | 2,170 / 2,500 |
| `202457e`: the pack's holder in its site sends the other three | All | 16 | 119 / 151 |
| The same with a pack every 4 ms (not kept: twice the files) | All | 16 | 118 / 149 |
| `0a11359`: a pack's transactions go straight to the leader | All | 16 | 111 / 125 |

**Who packs.** At the target a home gets 1.7 writes in 8 ms, so packers must be few. Dedicated packers need a routing rule
and a failover. Coordinators already get the values, 5,000 a second each, and routers already hedge them. I first let them send
the copies too, since 43 MB/s seemed to fit. I had forgotten that their lookup replies take half of the link in packets.

**Straight to the leader.** A transaction took 14 ms to reach its batch, and 38 ms at p99, because it waits for a round at
each level of the relay tree. That saves packets for single transactions, and nothing for a pack's. Small inline values still pay it.

**32 placement groups at a time.** With random groups, 600 nodes would each dial 300 across the WAN while commits wait. This
is by count, and was not measured.

After a stream leader is killed at the peak, nothing is rejected and latency is back in the fifth second. The sole relay
voter then sends 37 MB/s.

## When to pack

The model's commit p50 / p99 is 78 / 109 ms at 11,000 writes/s with values in the log, and 101 / 147 at 15,000. The first
version of A had 92 / 102 at both. So the default limit is 28 MiB/s, about 13,500 writes/s. On faster links it should be higher.

| Signal | Assessment |
| --- | --- |
| Queueing in the log | Needs no setting, but vanishes once values are packed, and also rises with CPU load, which packs add to. Not built |
| Pack only the excess | The p99 is then that of a pack on top of a full link. Not built |
| **Each coordinator's bytes against its share of a limit** | Local, and unaffected by packing |

A simulator test showed that one large transaction exceeded a coordinator's share in an idle cluster. Fewer than 16 must now do
so in two successive windows.

Nine nodes never pack by default, and pay one comparison for each transaction. booking.yaml at 25,000 operations/s through the client,
with a fifth of its seat maps and carts, took 39.4, 41.8 and 40.3 CPU seconds before these changes and 38.9, 40.5 and 40.2 after,
alternating on 8 vCPUs. The commit p99 was 241 (void), 161 and 96 ms before, and 158, 96 and 91 after.

With packs forced on, the fault tests' mounts fell behind on 2 processors, and some calls exceeded 30 s. I attribute that to the
kernel's directory lock: creates in one directory wait for each other's commits, which now take twice as long. I did not confirm it.

## B's hazards

B passed 180 random seeds, two thirds of them with packs: 26,692 were certified, 2,210 recovered and 606 void. It passed
`TestPackedValuesSurviveFaults` in its one run. The first five rules each have a scenario that fails without them.

| Hazard | Rule |
| --- | --- |
| The packer dies | A blocked executor fences the holders, and orders the result |
| A copy arrives after its holder said "absent" | A fenced holder does not acknowledge |
| A restarted holder has forgotten the pack | Only a process that is older than the pack acknowledges it or says "absent". Fences then need no disk write |
| A wiped holder voids an acknowledged write | A disk records the map version of its creation, and says "unknown" of older packs |
| A restored holder does | Its "not on disk" counts after 3 s, or once all have answered. This is weaker than A if the last copy is unreachable for longer |
| The decision queues behind the executor's window | Decisions are read from the feed ahead of admission. No scenario |
| A checkpoint, a split or a collection passes an undecided pack | The applied timestamp waits for the committed decision. No scenario |
| Rebalancing drops an undecided copy, and its holder restarts | **Not handled** |

Two problems were not in the plan. Under overload a transaction leaves the admission queue after its certificate is in the
log, so every pack needed a recovery, which kept the queue full: 18,400 commits/s. Such a transaction now drops its
reference. And one unacknowledged pack whose holders are all unreachable blocks its partitions until one returns.

## Other ways to save the round trip

Neither was built.

- **Order the pack in the other site.** Its durability is known there after half a round trip, with no new safety argument. But
  the merge still waits for the first site's stream, so I estimate a gain of 13 ms.
- **A site appends a batch only when it holds its packs.** Five voters then imply I1, with no verdict. But every commit waits
  for the slowest of a round's 100 copies, which is B's weakness in a worse form.

## Not measured

- Separate machines, real disks, and any rate above 6,000 writes/s on real processes.
- Three sites at the peak. A pack then waits for the farthest site, 40 ms.
- The homes' extra call for a version's first read in each site, at the target. The writer's home could keep the bytes, and does not.

## Repair

With packs forced, two runs of `TestRandomFaults` on `c5f78d6` did not regain full redundancy within 60 s of a site's corruption.
Neither history had a violation.

| Run | Cause | State |
| --- | --- | --- |
| `-seed 8113 -rounds 8 -nodes-per-site 5`, collecting every second | Collected blocks stayed in the repair queue, and each cost a search of every node | A sweep now cancels them. The seed passed once, narrowly: its rebuilds took up to 56 s |
| `-seed 8117 -rounds 10` | A node repairs about 175 blocks/s whatever their size, with eight workers and one WAN read each. It had 12,000 tiny packs | Fixed; see [bug 3](bug-03-repair-of-small-blocks.md) |
