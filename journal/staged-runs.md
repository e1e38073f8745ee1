# Staged runs on separate machines

[The last run on 900 nodes](peak-run.md) collapsed, and most of its cost went into faults that a smaller cluster would have shown. So each
stage here has one question that a 32-core machine cannot answer, and the smallest cluster that answers it.

## One partition on one machine

One partition, 24 homes and nine metadata nodes in each site, site 1 down, and `booking.yaml` through the Go client, on a quiet 32-core machine.
A partition's share of the peak is 136,000 operations/s. At `df01aae` three runs completed 100,000-125,000 for about 5 s, and then 45,000-85,000.
The generators fell 10 s behind, so the runs are void. `e1d72aa` did the same. All roles shared the processors, so this does not say which is the limit.

## One partition on 61 machines

**Question.** With a machine for each role and 3 ms inside a site, does one partition carry its share with the real value sizes, and does it recover from twice that
load and from the death of an executor? Those are the loops that ended the 900-node run, and their fixes have run only in simulation and on shared processors.
The run also shows how many bytes a VM can send, which decides whether the peak can keep its values in the log.

**Cluster.** In each surviving site, three voters and two executors with 4 vCPUs, one VM of 2 for the four idle metadata nodes, and 24 VMs of 2 with a
home and a generator each. One VM of 8 holds the lost site and the coordinator.

**A wrong guess spoiled the layout.** I expected `metadata.partitions: 1` to last. The cluster split it into six, and put two thirds of the executors on the VM for
the idle nodes. So the run, at `df01aae`, shows four executors on two starved processors: failures from 34,000 operations/s on, 55 evictions, partition copies of 8-24 s,
and up to 9 s without any answer. It had no violation. It cost 16 core-hours.

| Sender, 3 s each | Result |
| --- | --- |
| 8 vCPUs, 10 connections, 64 KiB messages | 710 MB/s |
| 4 vCPUs, 8 connections | 574 MB/s, for 1.6 cores |
| 4 vCPUs, one connection with 2 MiB in flight | 136 MB/s |
| 2 vCPUs, 4 connections | 411 MB/s |
| 2 vCPUs, 32 connections, 100-byte messages | 30,000 a second, p50 / p99 3.7 / 16 ms |

So a voter's 400 MB/s may fit, over several connections, and the peak may not need packs.

## Nine metadata nodes a site, on 67 machines

**Question.** The same, with a VM of 4 vCPUs for each metadata node. First with the default six partitions, where the homes are the limit; then writes alone with
values in the log, for the voters' limit; then with a build that never splits, for one pair of executors.

One run each at `d5b129f`, with 30 ms between the sites, site 1 down, and memory caches of half the data. It cost 19 core-hours. Neither run had a violation or evicted a
live node. Ranges are over the seconds of a step.

| `booking.yaml`, operations/s | Failed | Read p50 / p99, ms | Commit p50 / p99, ms |
| --- | --- | --- | --- |
| 34,000 | 0 | 5-6 / 41-58 | 73-90 / 120-164 |
| 102,000 | 0 | 7-8 / 67-150 | 83-123 / 158-220 |
| 136,000, which is a home's share of the peak | 0 | 9-11 / 84-194 | 107-179 / 183-425 |
| 272,000 for 10 s | 1-2% | 20-31 / 189-1,245 | 273-1,521 / 579-5,743 |
| 136,000 again, from 5 s later | 0 | 10-11 / 107-205 | 185-289 / 470-860 |

Homes carry twice their share, and nothing collapsed. The generators fell behind at that rate, so the run is void.

**Writes alone stopped at 15,000-25,000 a second**, 41 MB/s of log, with no process above one core. The preload stopped at the same rate, so I suspect a window. The hosts
also withheld up to 2.5 of a voter's 4 vCPUs, even while it was idle. The run of one pair did not start, because a port of the previous process was still bound.

The window was the coordinators' pacer. It stays at its floor of 256 KiB while the base latency is above 150 ms, and 12 x 256 KiB in 0.17 s is that rate. `metadata.voter_bandwidth` now raises the floor.

## The peak's writes, on 91 machines

**Question.** Do the voters of the target's 21 metadata nodes a site carry 120,000 writes a second of the real sizes in the log, on real disks and links? On 32 cores the
homes, executors and generators of that rate do not fit together, and loopback has no bandwidth limit.

**Cluster.** In each surviving site, three voters with 8 vCPUs, 18 executors with 4, and 24 homes with 2. One VM of 8 for the lost site and the coordinator.

One run at `3884660`, with `voter_bandwidth: 1GiB`, for 17 core-hours. It had no violation. **It completed 35,000-51,000 writes a second,** 100 MB/s of log, with a commit p50 of 0.6 s and more.

| Seen | Figure |
| --- | --- |
| The host of one stream's leader withheld its processors | 4.4 of 8 vCPUs. The leader stepped down for its backlog, was elected again 2 s later, and lost the stream 1.5 s after that. No write committed for 3 s |
| The tunnels between the sites dropped the log's bursts | 3-12% of the bytes were sent again, with BBR |
| A relay voter | 1.1-2.1 cores, and 1.3-1.5 more for its tunnel; 160-290 MB/s and 8,000-17,000 packets a second |
| An executor | 1.0-1.4 cores, and 7,000-10,000 packets a second |

Each cost is about half of what a VM can give, at 40% of the target. So on these machines the peak does not fit into the log with three executors a site. New memory is also slow there:
a VM maps about 250 MB/s of pages that it has not touched recently, and a voter's heap grew to 5 GB.

## Three full sites, on 76 machines

**Question.** Do the [short leases](short-leases.md) hold on hosts that pause and a network with 3 ms inside a site, and what do the loss of a site, then of an executor and then of a stream leader cost
there? One machine has neither those round trips nor independent pauses.

**Cluster.** In each site, nine metadata nodes with 4 vCPUs and 16 homes with 2. One VM of 4 for the coordinator.

One run of `booking.yaml` at 68,000 operations/s, on `152ff1e` with the short leases merged, for 14 core-hours. The measured round trips were 20.8, 30.4 and 39.9 ms, and 2-3 ms in a site.
**None of 3.3 million operations failed,** there was no violation, and no live node was evicted. These hosts withheld less than the earlier ones, so the runs are not a comparison of commits.

| State | Write stall at its start, ms | Read p50 / p99, ms | Commit p50 / p99, ms |
| --- | --- | --- | --- |
| Three sites | | 2-3 / 22-78 | 73-103 / 101-244 |
| Site 1 killed | 283 | 2-3 / 14-41 | 59-68 / 78-117 |
| And an executor | 33 | 2-3 / 11-16 | 60-62 / 77-88 |
| And the leader of two streams and the control group | 350 | 2-3 / 10-16 | 58-61 / 76-89 |

The ranges leave out the first second after each fault. No read went to the durable tier, because the values were inline. A third of the reads took a second hop to the home of their bytes.

## Log against packs, on 91 machines

**Question.** The first run of writes had a growing heap and a leader on a starved host. With a heap that is already resident, how far does the log go, and do packs reach 120,000 writes a second on
the same machines? The answer chooses the settings of the 900-node run.

**Cluster.** As for that run, with 4 vCPUs for each home, since 48 homes do the work of 570.

One run each, on the build of the run with three sites and with `memory_limit: 4GiB`, for 46 core-hours together. Neither had a violation. The hosts were the worst so far:
20 of the 90 withheld over one vCPU, and four or five of the six voters' did, up to 5 of 8. So this measures those hosts as much as the program.

| Writes offered a second | In the log: completed; commit p50, ms | With packs: completed; commit p50 / p99, ms |
| --- | --- | --- |
| 10,000 | All; 220-370 | All; 140-220 / 270-420 |
| 30,000 | About 20,000, with a stall of 4 s | All; 205-320 / 410-720 |
| 60,000 | 19,000-38,000; 900-1,900 | All but 0.03%; 330-530 / 720-1,400 |
| 120,000 | 20,000-35,000; 900-1,400 | 48,000-103,000, about 70,000; 640-1,200 / 4,800-7,700 |

**Packs carry twice as much here,** and a resident heap did not help the log, so my guess that new memory limited it was not confirmed. At 70,000 a second a voter sends 40-70 MB/s. An executor then uses
1.2-1.7 cores and as much again for its tunnel, and sends 6,000-12,000 packets a second. 17% of its time goes to storing other nodes' packs, because metadata nodes hold blocks like any other.

## What the 900-node run should change

- Use packs, and give metadata nodes the lowest `weight`, so that they store few of them.
- 18 executors of 4 vCPUs in a site are full at about 70,000 writes a second without any reads. Use more of them; VMs of 8 vCPUs lost more time to their hosts than small ones.
- Measure each VM's steal time before assigning the roles, and give the quietest to the voters. Every commit waits for five of the six.
- A commit p99 of 130 ms is out of reach with packs on these machines. It was met only with values in the log, at 5,000 commits a second on quiet hosts.
- A home and its client need 1.1-1.2 of 2 vCPUs and 6,500 packets a second for their share of the peak, and carried twice that.
- One executor pair's share of the reads has still not run, and no run had mounts.

## Mounts on machines, on 15 machines

**Question.** Does a mount on a VM carry one node's share of the peak, 3,100 operations/s, beside its nodes, and at what cost? The large run needs 60 such mounts, and none has run on VMs since the
mount's redesign. The run also tries the scripts and counters of the large one.

One run at `189af7c`, for 2.5 core-hours. A mount used 0.5 cores at 740 operations/s and 0.7 at 1,500, and its generator 0.4-0.5. On a host that withheld 1.6 of 5 vCPUs, a mount beside six nodes
fell behind at 1,500. The same loop ran at 60,000 to 269,000 iterations a second on these VMs, so the large run assigns roles and load by a measurement of each.

## The full size, on 254 machines

**Question.** Where does the time go on 3 x 300 nodes with a site down, and which role saturates first as the load rises to the peak? The smaller stages predict the executors, at about half of the
peak's writes. They cannot show the cost of 261 homes a site at each executor, nor the tail of that many machines. The answer chooses the next speed work; see [where the time goes](time-at-full-size.md).

## The full size again

**Question.** The first run showed that packets, tiny packs and a window limit the cluster. Their fixes ([reads](read-packets.md), [writes](large-site-writes.md), [mounts](mount-round-trips.md#a-slow-site)) have run only in models
and on one machine, which has no limit on packets. How far do they move the limit, and what is the next one? A smaller cluster has too few homes to be sparse.

## A site's loss at the full size, on 250 machines

**Question.** What does the loss of a site cost when 3 x 300 nodes carry half of the peak? Then 600 homes take over the clients of 300, read cold blocks from the durable tier, and every executor loses a third of its peers at once.
It has run only on 75 nodes at a twelfth of that rate. The run also tries `voter_bandwidth: 200MiB`, to show whether the commits of the last run waited for full links.

## A site's loss and a minute of the peak, on 254 machines

**Question.** The last run killed its site too late to measure the stall, and no run has held the peak for a minute. Do the changes to [packs](large-site-writes.md) and [mounts](mount-round-trips.md) hold on machines, and what stops the peak now?
One cluster answers both if the site that dies is small: it has all 300 nodes, but under half of the machines of another and a ninth of the clients.

## A site's loss with packs and mounts, on 100 machines

**Question.** A fault of my script killed the site at the wrong time in both large runs, so neither gives the write stall, and the changes to packs at a site's loss have only unit tests. How long do writes stall when packs are in use and
the remaining sites are near their limit? And does a mount carry its share of the peak across that loss once it has a machine to itself? In the large run it shared a full one.

**Cluster.** In each site, 33 VMs of 5 vCPUs: 12 metadata nodes, 60 homes on 17 VMs with the Go client's generators, and four mounts.

One run of `a3a1a475` at 270,000 operations/s, with `voter_bandwidth: 60MiB` so that half of the bytes went into packs, for 36 core-hours. It had no violation. It is void, because the generators' lag reached 33 ms at p99.
The round trips measured 21.4, 29.6 and 43.6 ms, and the hosts withheld 12-15% of the processors.

| State | Failed | Warm read p50 / p99, ms | Commit p50 / p99, ms | Each mount, operations/s |
| --- | --- | --- | --- | --- |
| Three sites | 0 | 16 / 200 | 160 / 410 | 2,150 |
| The 5 s after site 1 is killed | 3 | 23 / 330 | 230 / 660 | 3,200 offered |
| The next 21 s | 0.5%, all on two mounts | 21 / 970 | 160 / 4,100 | 3,200 on six; 2,200 and 2,900 on two |

- **Writes stalled for 173 ms.** A pack's mean time rose from 62 to 107 ms for a few seconds, six a second failed, and nothing waited for admission. At `19384516`, in a larger and overloaded cluster, those figures were 385 ms, 340 and 900 ms.
- Durable-tier reads did not rise: 19,000 a second before the loss, and 20,000 after it. The memory caches were too small for the data throughout.
- Six mounts carried their share without a failure, on 1.4 vCPUs each. The hosts of the other two withheld 1.6 and 2.6 of 5 vCPUs, and those of the six at most 0.5.

## The kill's timing, on 69 machines

**Question.** Two large runs mistimed their kill. Each host of the lost site now counts from the end of the warmup, as its own generator reports it, and that worked in 16 network namespaces. Does it on separate machines?
And do VMs of 4 vCPUs, with 2.5 homes and a generator or with one mount, carry their share of the peak with the workload's own cache limits, on schedule? That sizes the full run.

One run of `f32e22b` at 178,000 operations/s on 3 x 39 nodes, for 19 core-hours. It was valid, with no failure and no violation. The kill was 8-16 ms late, and writes stalled for 229 ms.
Reads had a p50 / p99 of 9 / 110 ms, and commits of 122 / 323. A home's VM sent 12,400 packets a second and had 1.35 vCPUs idle, and a mount's had 2.4.

## Three full sites at the peak, on 484 machines

**Question.** What does the loss of a site cost at 1.62 million operations/s, and do the other two then carry that rate for a minute with at most 0.1% failed? Earlier runs had at most 254 VMs, whose
limit of packets was the suspected cause of their latency, so this one has more and smaller ones. Nothing smaller has the 600 holders, 48 executors and sparse connections that set that latency.

It was void; see [where the time goes](time-at-full-size.md#three-full-sites-at-the-peak-at-f32e22b).

## Few busy clients, on 46 machines

**Question.** The run on 484 VMs had a Go client on each home's VM, and so the sparsest connections. Does one VM of 6 vCPUs carry a mount and a Go client with a sixtieth of the peak on schedule, and another five homes?
Then the full size fits into 256 VMs. The run also tries two benchmarks in succession on one cluster, so that an overload at the peak does not void the measurement of the kill.

One run of `19b6cd8`, for 19 core-hours. Both benchmarks were valid, with no failure and no violation. At 81,000 operations/s the kill stalled writes for 196 ms. At 162,000 with the site down, reads took 14 / 231 ms and commits 127 / 326.
A client's VM had 2.6 vCPUs idle and sent 4,200 packets a second, and its generators were 3 ms late at p99. A VM with five homes had 1.55 idle and sent 13,800. So clients' VMs can take one or two homes.

## Few busy clients at the full size, on 256 machines

**Question.** The run on 484 VMs went at the speed of its slowest voter and executors, and failed the reads that they shed. The changes for that have run only in the model and on a tenth of the size, which has too few nodes to always have a slow one.
Do 3 x 300 nodes now carry the peak for a minute in a valid run, and how long do writes stall when a site is killed at half of it?

Both benchmarks were void; see [where the time goes](time-at-full-size.md#few-busy-clients-at-8624fea).
