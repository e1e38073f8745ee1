# Voters that only order

## Problem

A relay voter decoded every transaction, encoded it again for each child, and compressed, encrypted and wrote the packets,
all under the replica's lock. At 120,000 commits/s that lock was held 64-81% of the time, and commits queued behind it.
On separate machines the limit came earlier, at about 105,000, when one partition's executors fell behind. That was
presumably the top directory's, which took part in every put.

The roofline is far away. With 16-byte values the log is about 15 MB/s, and a relay has only to copy it once.

All runs have site 1 down and the traffic of `workloads/small-writes.yaml`. Old and new alternated, with new seeds. Lock
time is the rate of `tierstore_metadata_lock_seconds_total`, so it includes the time for which the holder was descheduled.

## Steps

| Commit | Change |
| --- | --- |
| `cc4fa9a` | The baseline, with the metric. It removes the `notices` and `raft` commit modes; `df2fb8d` is the last with them |
| `e5cf328` | Batch format 2: opaque ranges, and one record for each parent directory |
| `2588df1` | Packets are filtered, encoded and sent after the lock is released |
| `10b8eaa` | Relay voters merge their children's verdicts |
| `86eeb0a` | A fast log is striped over up to four connections between sites |
| `b46fc3c` | `Replica` is split into parts |

The first two changes together, on 45 metadata nodes and one 32-vCPU AMD EPYC machine, with the disks in memory:

```sh
tierstore bench workloads/small-writes.yaml --nodes-per-site 15 --metadata-nodes-per-site 15 \
    --memory-limit 4GiB --generator-processes 3
```

| 120,000 commits/s offered | Before | After |
| --- | --- | --- |
| Commits/s | 73,100, 117,500, 120,200 | 120,200, 120,800, 120,200 |
| Failed, of 1,360,000 | 415,778, 27,986, 2,809 | 0, 836, 0 |
| Commit p50, ms | 500, 203, 120 | 77, 89, 72 |
| Commit p99, ms | 1,901, 471, 241 | 156, 204, 132 |
| Relay voter: lock, cores | 64-81%, 0.64-0.70 | 6.3-6.8%, 0.43-0.45 |
| Leader's lock | 17-29% | 7.0-7.4% |
| Executor's lock | 15-30% | 13-21% |

No run had a violation. Nodes and generators keep about 28 of the 32 vCPUs busy, and the p99 is outside the SLO.

Each by itself, on 27 metadata nodes and one saturated 8-vCPU VM at 15,000 commits/s, three runs:

| | Baseline | Ranges | Sends outside the lock |
| --- | --- | --- | --- |
| Relay voter's lock | 23-30% | 15-19% | 6.1-6.5% |
| Leader's lock | 14-21% | 21-22% | 9-14% |
| Relay voter's cores | 0.28-0.32 | 0.26-0.27 | 0.24-0.26 |

## Batch format 2

| Layout | Assessment |
| --- | --- |
| One section per slot group | A relay copies five runs, but a transaction's head is repeated in each section across the WAN, and a small cluster merges 60 sections again. Not built |
| **A flat list of ranges, each with its slot groups** | A relay scans all ranges for each child. Operations stay in order, so decoding is one pass. A filtered batch is a batch, so the second format and its codec are gone |

The coordinator makes the ranges. The leader reads only their envelope, and assembles the batch before it takes the lock.
It still finds the repeated [directory conditions](mount-identity.md), by comparing their bytes. Batches of format 1
replay as before and are relayed whole. A further kind of range, such as a pack's durability, needs no change in relays.

**Parent directories.** A batch lists each once, with about 11 bytes for each transaction that would create it. The owner of
the marker reads that list only if the marker is missing or being written, or if the batch deletes a directory. Otherwise
it admits one item per batch. Its gain was not measured apart from the ranges'.

A wrong guess: that list was thought linear. Each item repeats its transaction's directory checks, so 2,000 of each turned
69 KB into 12 MB. A transaction now uses at most 16 checks.

## Sending

A goroutine for each peer would add a wakeup to every hop of a commit. Instead an event queues its packets under the lock,
which fixes their order, and its own thread sends them afterwards. Only packets with over 64 KiB of entries get another thread.

## Verdicts

Each executor sent a message to every other in its site after each run: P x (P - 1) for P partitions. One with six or more
recipients now sends one to its parent, which waits up to 1 ms for its other children: about 3 P. Fewer recipients are
still addressed directly, so small clusters and chains of dependent transactions pay no extra hop.

| 45 nodes, 12 partitions, 9,000 commits/s, one saturated 8-vCPU VM | Direct | Merged |
| --- | --- | --- |
| Socket writes/s of an executor, mean | 1,940, 1,860, 1,490 | 1,350, 1,150, 940 |
| Socket writes/s of a relay voter | 2,310, 2,340, 1,360 | 3,760, 3,150, 2,870 |
| Cluster CPU, s | 108, 104, 107 | 108, 107, 105 |
| Commit p50, ms | 71, 60, 84 | 63, 78, 83 |

The guess was 15% of an executor's CPU. At 12 partitions the gain in CPU and latency is within noise. It stays because
the test VMs send at most about 22,000 packets/s each, and executors need those for lookups. On separate VMs the children's
verdicts arrive over several milliseconds, so less is merged: a relay voter made 5,600-6,000 writes/s instead of 2,100.
More partitions, where it should matter, were not measured.

## Striping

| Option | Assessment |
| --- | --- |
| A larger `SO_SNDBUF` | Capped by `net.core.wmem_max` without `CAP_NET_ADMIN` |
| Whole messages in turn on several connections | Small packets would depend on all connections too |
| **Pieces of large messages, the first on the ordinary connection** | That connection keeps the order, and is the only one below 32 MiB/s |

A lost piece loses its message, which the protocol tolerates. A silent connection delays the lane once, by a second.

With the kernel's TCP, its default 4 MiB send buffer, and a TUN device that adds 40 ms, messages of 1 MiB flowed at 85, 88
and 87 MB/s on one connection, and at 349, 286 and 349 MB/s striped. No whole cluster was measured at such a rate.

## The log limit

The limit is a quarter of a node's memory, and at most 1 GiB; checkpoints are forced from half of it. The log normally holds
10 s. With 16-byte values that is 150 MB at the target. With booking values it would be 2.6 GB, so executors would checkpoint
every second. The limit was left alone. Coordinators enforce it by their own memory while voters hold the log, so a higher one
needs the voters' limits in their reports. It matters only above 50 MB/s of log, and values outside the log would remove that case.

## The parts of a replica

`Replica` had 45 fields, and any of its 215 methods could use any. It now passes events to `failureDetector`, `mergedLog`,
`consensus`, `partitionSet`, `relayTree` and `readLease`, each of which refers only to earlier ones, and to `readService`,
`coordinator` and `verdictRouter`, which work without its lock. What was a call upward is now an effect: a field of the
event, or a result that `Replica` takes. A later part still uses the fields of earlier ones, and all share the `peer` records.

One order is now explicit in `processEvent`: new entries reach the executors, and a detached executor is unpublished, before
receipts are computed (H13, H18).

## Nine nodes

Before (`df2fb8d`) and after (`b46fc3c`), on one 8-vCPU VM each, with no violation:

| | Before | After |
| --- | --- | --- |
| 15,000 small writes/s: cluster CPU, s | 78.7, 73.2, 74.6 | 74.5, 75.8, 73.8 |
| The same: commit p50, ms | 55, 47, 53 | 50, 55, 48 |
| `booking.yaml` through the mount at 3,000/s: cluster CPU, s | 92, 69, 97 | 95, 96 |
| The same: commit p50, ms | 45, 43, 57 | 49, 51 |
| The same at 15,000/s, which saturates the VM: operations per CPU second | 1,670, 1,430, 1,400 | 1,460, 1,390, 1,340 |

An earlier series of small writes, on `10b8eaa`, used 0-3% more CPU; splitting a transaction is 1.6% of a profile. The booking
runs vary too much to decide, but the new code was the worse in all five complete pairs, so a small cost is likely.

## From 21 to 45 nodes

The aim was twice the commits. It was not shown. With each surviving node pinned to one vCPU of the 32-vCPU machine, the best
two seconds of a ramp had 43,000, 71,000 and 72,000 commits/s on 21 nodes, and 95,000, 81,000 and 111,000 on 45: 1.3 times
by the medians. The comparison is poor. The 21 nodes were offered at most 72,000, and the 45 shared their vCPUs with the
generators and lost 77-125 vCPU seconds a run to the host. It needs separate machines.

## What the simulator found

Removing the commit modes changed every seed's run, and one scenario then failed. After a stall, several gate grants arrived
at once. The first had expired, and it refused all parked reads because the oldest had waited for 50 ms. Each read now has
its own timeout.

None of 2,200 further seeds failed: 1,150 around `b46fc3c`, and 1,050 on `7de261e` (350 each from 720000, 721000 and 722000).
Random seeds have at most nine nodes a site, so merged verdicts are covered by the 45-node scenarios and not by them.
