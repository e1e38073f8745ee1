# Where the time goes on 900 nodes

## Method

`booking.yaml` with five times its keys (4 GiB) on 3 x 300 nodes, with site 1 killed before the load and 30 ms between the others. Each surviving site had 124 VMs of 5 vCPUs: three voters, 36 executor nodes,
and 261 homes on the other 85, with memory caches of half the data. Sixty VMs had a mount with one node's share of the load, and the Go client offered the rest. Roles and load followed a 12 s measurement of each VM,
whose speeds differed ninefold. Each VM sampled `/proc` every second and the nodes' metrics every four, and `bench --progress` gave each generator's latencies. Every figure is from one run.

**The limit** of these machines is packets. A VM's tunnel carries about 25,000 a second, so 248 VMs send 6.2 million. A read needs a request and a reply, which gives 3.1 million operations/s without any batching or
client cache. At the loopback cost of 110 µs an operation, their processors would allow 9 million. The least latency is one round trip of 2-3 ms for a read, and about 40 ms for a commit.

## At `189af7c`

It offered 70.9 million operations in 96 s, which the limit allows in 23 s, and completed 54.1 million. There was no violation and no collapse, but **it was slow at every rate.** The generators fell behind, so the run is void.
It cost 188 core-hours.

| Offered a second | Completed | Commits | Warm read p50 / p99, ms | Commit p50 / p99, ms | Packets for each operation |
| --- | --- | --- | --- | --- | --- |
| 202,500 | 99% | 15,000 | 29 / 3,900 | 250 / 3,800 | 14.8 |
| 405,000 | 95% | 27,000 | 71 / 4,200 | 370 / 3,600 | 9.9 |
| 810,000 | 643,000 | 41,000 | 160 / 3,500 | 1,700 / 6,400 | 6.5 |
| 1,620,000 | **966,000,** a third of the limit | 46,000 | 580 / 4,600 | 1,600 / 8,100 | 4.1 |
| 405,000 again, while an executor and a voter are killed | 96% | 28,000 | 53 / 3,400 | 330 / 8,600 | 9.4 |

The p99 and most failures at the lower rates are the mounts', which fell behind from the start.

| Phase | Half of the generators | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- |
| Preload of 4 GiB | 25.6 s | 27.9 s | 29.5 s | The hosts of the last two withheld 2.5-3 of 5 vCPUs, against a median of 0.5 |
| Audit of 3.6 million keys in each site | 33.1 s | 39.0 s | 47.8 s | The same: 2-2.4 vCPUs |
| A read through the Go client at 405,000/s, p50 | 64 ms | 170 ms | 815 ms | The slowest tenth had 0.3 vCPUs idle and lost 1.4 to the host; the faster half had 1.1 and lost 0.4 |
| Its slowest 1% | 790 ms | 1,200 ms | 2,460 ms | Every client reads from every home, so each waits for the starved ones |
| A read through a mount, p50 | 2.7 s | 5.9 s | 9.1 s | A backlog: [8.6 requests for each operation](mount-round-trips.md#a-slow-site) |

| Share of the 1,240 vCPUs | At 202,500/s | At 1,620,000/s |
| --- | --- | --- |
| Nodes and mounts computing, their system calls included | 22% | 25% |
| Generators | 4% | 9% |
| Sending: the tunnel, and the kernel outside any process | 20% | 22% |
| Waiting for a disk | 0.7% | 0.3% |
| Withheld by the hosts | 18% | 17% |
| Idle, while requests wait in the queues of saturated tunnels or for slower machines | 36% | 27% |

Eight times the load cost a fifth more processor time. So the machines were not busy with operations, but with the fixed cost of many sparse connections:

1. **Nothing was batched.** A home had 600 connections with three messages a second on each, so each message was a packet and had its own acknowledgement. The tunnels were nearly full at an eighth of the peak.
2. **The round trip then exceeded the leases.** Bindings answered 18% of the homes' reads, and the mounts asked again for every kernel message.
3. **Packs were tiny:** 4,700 a second of 4.4 KB, each synced on four homes and waiting for the starved ones. The voters had 2.3 vCPUs idle, and sent at most a quarter of what they can.
4. **Commits stopped at 46,000 a second** while the median executor node had 2.3 vCPUs idle. Three of the 72 were on starved hosts and stayed in the roster.

I had expected the executors' processors to be the limit, as on the [smaller clusters](staged-runs.md). Those had 24 homes a site, and so a tenth of the connections.

## At `08bfc246`

The same layout and workload, after the changes to [reads](read-packets.md), [writes](large-site-writes.md) and [mounts](mount-round-trips.md#a-slow-site), and with `voter_bandwidth: 400MiB` instead of packs above 28 MiB/s.
These hosts withheld 9-11% of the processor time instead of 17%, so not all of the gain is the program's. The run offered 87.9 million operations in 92 s, which the limit allows in 28 s, and completed 82.4 million
without a violation. It is void too, because the mounts' generators fell behind. It cost 176 core-hours.

| Offered a second | Completed | Commits | Warm read p50 / p99, ms | Commit p50 / p99, ms | Packets for each operation |
| --- | --- | --- | --- | --- | --- |
| 202,500 | All | 15,000 | 5 / 110 | 93 / 220 | 7.8 |
| 405,000 | All but 4 a second | 29,000 | 6 / 150 | 140 / 450 | 5.6 |
| 810,000 | 791,000 | 54,000 | 27 / 1,900 | 910 / 12,000 | 4.3 |
| 1,215,000 | 1,122,000 | 70,000 | 52 / 2,000 | 870 / 10,000 | 3.1 |
| 1,620,000 for 20 s | **1,439,000,** 46% of the limit | **93,000** | 65 / 2,300 | 780 / 11,000 | 2.4 |
| 810,000 again, while an executor and a voter are killed | 788,000 | 52,000 | 22 / 1,700 | 590 / 13,000 | 4.2 |

The slowest second after the executor's death had 49,000 commits, and after the voter's 23,000. Mounts had 79% of the failures, and the p99 from 810,000 on.

| Phase | Half of the generators | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- |
| Preload | 25.9 s | 26.9 s | 27.1 s | No tail: all share the cluster's rate |
| Audit of 4.2 million keys in each site | 22.9 s | 28.7 s | 31.0 s | The last host withheld 2.1 of 5 vCPUs |
| A read through the Go client at the peak, p50 | 64 ms | 147 ms | 1,680 ms | Full VMs: the slowest tenth had 0.5 vCPUs idle, and the faster half 1.2 |
| Its slowest 1% | 440 ms | 630 ms | 3,270 ms | |
| A read through a mount at 405,000/s, p50 | 14 ms | 63 ms | 360 ms | Not analyzed |
| The same at the peak | 1.8 s | 2.1 s | 3.2 s | A backlog |

| Share of the 1,240 vCPUs | At 202,500/s | At 1,620,000/s |
| --- | --- | --- |
| Nodes and mounts computing | 13% | 25% |
| Generators | 4% | 8% |
| Sending | 15% | 25% |
| Waiting for a disk | 0.1% | 0.4% |
| Withheld by the hosts | 11% | 9% |
| Idle | 57% | 32% |

| Mean time of a commit at its coordinator, ms | 202,500/s | 405,000/s | The first 8 s at 810,000/s | 1,620,000/s |
| --- | --- | --- | --- | --- |
| Storing a pack, if it has one | | | 68-83 | 93-105 |
| Waiting for admission to the log | 0 | 0 | 680-1,240 | 48-72 |
| Until it is executed | 63 | 98-112 | 230-360 | 250-300 |
| Until it is stable | 19 | 55-65 | 90-140 | 120-180 |

### What stood in the way

1. **A mount carries about 1,300 operations/s here, of its share of 3,100.** Its VM had under one vCPU idle. Once a read takes over 20 ms, each operation makes five requests instead of two, and writes get `EBUSY`.
   I suspect the kernel's lock of their directory, which a create holds exclusively, but did not confirm it.
2. **Commits wait, and no metadata node is busy.** At the peak the median voter had 2.5 vCPUs idle and the median executor node 2.8. The log carried 65-75 MB/s of the 168 that the setting allows. Why execution takes 250-300 ms is not known.
   Packs took 330-390 MB/s, more than the values that committed.
3. **Homes are full.** Three shared a VM with their generator, sent 18,000 packets a second and had 1.1 vCPUs idle. A quarter of their reads took a second hop, and they hedged a tenth of their lookups.

## Three full sites, at `19384516`

Each site had 82 VMs, with 21 metadata nodes and 279 homes, so two thirds of the machines that a site had before. Twenty mounts a site took half a node's share each. `voter_bandwidth` was 200 MiB, and the build
had three more labels in the histogram of commit stages. The run offered 59.1 million operations in 72 s, which the limit allows in 19 s, and completed 57.2 million without a violation. It is void, because the mounts' generators fell behind.
It cost 243 core-hours, a quarter of them for waiting on three broken VMs.

**The site died 29 s later than planned,** because the same wait delayed my script, whose timer was broken too. Its clients moved to the other sites at second 32, and its nodes were killed at second 61.5, in an overload. So the run does not give the write stall.

| State | Offered a second | Completed | Commits | Warm read p50 / p99, ms | Commit p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| Three sites | 202,500 | All | 15,000 | 5 / 110 | 120 / 220 |
| | 405,000 | All | 30,000 | 7 / 180 | 160 / 410 |
| | 810,000 | 99.99% | 60,000 | 17 / 340 | 220 / 720 |
| Clients in two sites | 810,000 | 99.7% | 59,000 | 33 / 940 | 200 / 1,200 |
| | 1,215,000 | 1,093,000 | 79,000 | 85 / 3,200 | 290 / 8,200 |
| The 10 s after the site's death | 1,215,000 | 1,029,000 | 49,000, and 26,000 in the worst second | 200 / 3,600 | 1,800 / 7,300 |

| Phase | Half of the generators | 90% | The last |
| --- | --- | --- | --- |
| Preload | 17.2 s | 22.3 s | 25.0 s |
| Audit of 3.7 million keys in two sites | 24.8 s | 32.4 s | 39.0 s, on a mount |
| A read through the Go client at 810,000/s in three sites, p50 | 16 ms | 34 ms | 102 ms |
| Its slowest 1% | 170 ms | 210 ms | 370 ms |
| A read through a mount, p50 | 110 ms | 390 ms | 1,150 ms |

At 810,000/s in three sites, nodes and mounts took 24% of the 1,230 vCPUs, generators 7%, sending 24%, disks 0.2% and the hosts 10%. The other 35% were idle.

- **Full links had caused the wait for execution.** With the log at 40-50 MB/s, that stage took 65-78 ms up to 79,000 commits a second, instead of 230-360. A commit was 70 ms for its pack, 70 until executed and 45-80 until stable.
- **The mounts' limit is latency, not their rate.** At 700 operations/s each, with node reads of 35 ms, they made seven requests an operation and fell behind.
- **Packs waited for the dead site.** They took 385 ms, and 340 a second failed. Their values fell back to the log, where admission then took 900 ms. Commits needed 9 s to recover.

## A minute of the peak, at `a3a1a475`

Sites 0 and 2 had 103 VMs of 6 vCPUs each, with 27 metadata nodes, 273 homes and 30 mounts. Site 1 had all its nodes on 47 VMs of 4, and a ninth of the clients. The build had the changes to
[packs](large-site-writes.md) and to [mounts](mount-slow-site.md). The surviving sites had as many vCPUs as at `08bfc246`, on hosts that withheld 6% instead of 9%. The run offered 124.7 million operations in 96 s, which the
limit of 206 VMs allows in 48 s, and completed 119.6 million without a violation. It is void, because the mounts' generators fell behind. It cost 209 core-hours.

**The timer of my script was still broken,** so site 1 died at second 3, not 19. Its VMs had been overloaded from the start. Its Go clients then used the other sites without a failure, until the load moved at second 19.

| Offered a second | Completed | Commits | Warm read p50 / p99, ms | Commit p50 / p99, ms | Packets for each operation |
| --- | --- | --- | --- | --- | --- |
| 405,000 | All | 31,000 | 7 / 120 | 120 / 280 | 5.7 |
| 810,000 | 99.7% | 60,000 | 18 / 480 | 140 / 630 | 3.6 |
| 1,215,000 | 1,161,000 | 81,000 | 34 / 1,900 | 200 / 10,000 | 2.6 |
| 1,620,000 for 60 s | **1,536,000,** 60% of the limit | **111,000** | 39 / 1,400 | 215 / 9,700 | 2.0 |

The Go client had 1,438,000 of the peak's operations. It failed 0.8% of them in the first 15 s, and four a second afterwards. The mounts completed 101,000 a second of 182,000.

| Phase | Half of the generators | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- |
| Preload | 17.2 s | 18.2 s | 18.8 s | No tail |
| Audit of 5.1 million keys in two sites | 24.9 s | 28.1 s | 45.9 s | Not analyzed |
| A read through the Go client at the peak, p50 | 35 ms | 65 ms | 140 ms | They shared a full VM with a mount |
| Its slowest 1% | 190 ms | 270 ms | 450 ms | |
| A commit through the Go client, p50 | 200 ms | 220 ms | 280 ms | |
| Its slowest 1% | 370 ms | 430 ms | 580 ms | |
| A read through a mount, p50 | 1,290 ms | 1,380 ms | 1,410 ms | A backlog on all of them |

| Share of the 1,420 vCPUs, those of the dead site included | At 405,000/s | At 1,620,000/s |
| --- | --- | --- |
| Nodes and mounts computing | 16% | 23% |
| Generators | 5% | 7% |
| Sending | 18% | 21% |
| Waiting for a disk | 0.2% | 0.2% |
| Withheld by the hosts | 9% | 6% |
| Idle | 51% | 42% |

A commit at the peak took 70 ms for its pack, 65 until executed and 35 until stable, and did not wait for admission. Executors used 2 of 6 vCPUs. Homes hedged 3,000-20,000 lookups a second instead of 70,000-95,000.

### What stood in the way

1. **A mount needs idle processors.** Each shared its VM with three or four homes and two generators, which left one vCPU idle. It then carried 1,700 operations/s, against 1,300 before, and made 3.4 requests for each.
   [On a VM of its own](staged-runs.md#a-sites-loss-with-packs-and-mounts-on-100-machines) it carried its share, unless the host withheld a third of the processors.
2. **Homes' VMs are near their limit of packets,** with 18,000-26,000 a second. That is the probable cause of a read's 35 ms on a network of 2-3 ms.
3. **Packs add 70 ms to a commit,** and these voters' links carry only a quarter of the peak's values without them. A p99 of 130 ms needs faster links.

## Three full sites at the peak, at `f32e22b`

The nodes were those of `f32e22b`, and the benchmark had the new timing of the kill. Sites 0 and 2 had 175 VMs of 4 or 5 vCPUs each, with 27 metadata nodes, 273 homes and 30 mounts, and site 1 had 133 with 20 mounts.
Nearly every home's VM had a Go client. The sites had equal load, the caches and the inline budget were the workload's own (a quarter, all and a tenth of the data), and `voter_bandwidth` was 200 MiB.
It offered 134 million operations in 95 s, which the limit of the 340 surviving VMs allows in 32 s. 9.5% of those after the warmup failed, there was no violation, and **the run is void.** It cost 437 core-hours, over half of them before the first operation.

The kill was on time: 11 ms late on half of the hosts, and 106 ms on the last. But the cluster had been overloaded for 5 s by then, so the run has no write stall to show.

| State | Offered a second | Completed | Failed | Commits | Warm read p50 / p99, ms | Commit p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Three sites | 405,000 | All | 0 | 30,000 | 11 / 190 | 280 / 560 |
| | 810,000 | 800,000 | 0 | 57,000 | 19 / 270 | 300 / 690 |
| | 1,215,000 | 1,203,000 | 0.03% | 87,000 | 30 / 390 | 320 / 1,000 |
| | 1,620,000 for 10 s | 1,283,000 | 15% | 93,000 | 71 / 3,500 | 540 / 8,100 |
| The 5 s after the kill | 1,620,000 | 1,478,000 | 13% | 48,000 | 120 / 3,200 | 2,300 / 11,000 |
| The next 60 s | 1,620,000 | **1,472,000,** 35% of the limit | **9.2%** | **93,000** | 90 / 2,400 | 900 / 9,700 |

Latencies are the medians over the seconds of a step.

| Phase | Half | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- |
| Preload of 4 GiB, by generator | 15.1 s | 18.2 s | 20.1 s | Not analyzed |
| New leader of site 1's stream, after the kill | | | 141 ms | One election |
| Site 1's eviction is known, by metadata node | 300 ms | 323 ms | 393 ms | Not analyzed; the clocks differ by up to 70 ms |
| First write that began after the kill, by generator | 0.5 s | 4.6 s | 8.6 s | The mounts' backlog |
| A read through the Go client at the peak, p50 | 95 ms | 165 ms | 2,800 ms | The slowest tenth had 0.3 vCPUs idle, and the faster half 0.9 |
| A read through a mount, p50 | 1,450 ms | 1,600 ms | 1,800 ms | A backlog on all: they completed 55% |
| Audit of 5.1 million keys in two sites | 31 s | 37 s | 54 s | Not analyzed |

| Share of the vCPUs | 1,933 at 405,000/s | The surviving 1,421 at the peak |
| --- | --- | --- |
| Nodes and mounts computing | 18% | 28% |
| Generators | 5% | 9% |
| Sending | 17% | 25% |
| Waiting for a disk | 0.2% | 0.3% |
| Withheld by the hosts | 19% | 14% |
| Idle | 41% | 23% |

| Mean time of a commit at the median coordinator, ms | 405,000/s | The peak, site down |
| --- | --- | --- |
| Its pack, if it has one | 69 | 125 |
| Waiting for admission | 1 | 417 |
| Until it is executed | 80 | 152 |
| Until it is stable | 160 | 218 |

### What stood in the way

No metadata VM was out of processor time. But the hosts withheld 2-3.3 of 5 vCPUs from a few of them for the whole run, and **the cluster ran at the speed of those few:**

1. **One slow relay delayed its whole site.** The log reached site 0's root after 35 ms, both relays after 96-98 and its executors after 95-190. In site 2 those were 10, 20-26 and 33. Every commit waits for a quorum and for every executor.
2. **That latency capped the rate.** With 370 ms from admission to stability, the coordinators' windows allowed 93,000 commits a second.
3. **The partitions of the directories [received every verdict](bug-late-executor-subscribes-to-every-verdict.md),** and applied the log 300-600 ms late.
4. **Lagging executors shed lookups that had not caused the lag,** and routers then failed 170,000 reads a second that another executor could have answered.
5. **Mounts repeated such reads under the lock of their directory.** They had 42% of the failures.
6. **Live nodes were evicted 34 times,** some for 0.3 s of silence between two executors.

**Wrong guesses.** I expected more and smaller VMs to lower the latency, because each sends fewer packets. But a client on every VM made the connections sparse again: 2.6 packets for each operation instead of 2.0.
Each step of the run also took 20-60 s to reach all VMs. And a busy loop does not show which hosts withhold time: it met almost none, while a loop that sleeps and wakes lost up to 2.5 vCPUs.
So much of that time is probably the delay in waking an idle vCPU. The guests' polling before a halt is off, and was left so.

## Few busy clients, at `8624fea`

The build had fixes for all six: [relays](commit-hops.md), verdicts, [shed lookups](shed-lookups.md), [mounts](mount-admission.md) and [evictions](limits-faults.md). Sites 0 and 2 had 109 VMs of 7 vCPUs each in use: 21 for metadata nodes,
30 with a Go client, a mount and one or two homes, and 58 with the other homes. Site 1 had its 300 nodes on 31 VMs, and a seventh of the load. The VMs with the least steal time in a 10 s measurement got the metadata nodes.
The settings were `voter_bandwidth: 300MiB`, `max_log_rate: 16MiB`, `pack_interval: 10ms` and 32 partitions. Two benchmarks ran in succession, for 336 core-hours. Neither had a violation, and **both are void.**

**The peak went worse than before.** These hosts withheld 23-27% of the processor time instead of 14%, and the layout differed, so the two runs do not measure the changes, and do not exclude that one of them did harm.
The second benchmark offered 110 million operations in 72 s, which the limit of 218 VMs allows in 40 s.

| State | Offered a second | Completed | Failed | Commits | Warm read p50 / p99, ms | Commit p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Three sites | 810,000 | 759,000 | 6.4%, most in site 1 | 56,000 | 45 / 1,500 | 370 / 2,000 |
| The 5 s after the kill | 810,000 | 822,000 | 0.7% | 62,000 | 46 / 540 | 230 / 770 |
| The next 11 s | 810,000 | 798,000 | 1.0% | 59,000 | 45 / 1,100 | 250 / 1,300 |
| The second benchmark, for 60 s | 1,620,000 | **1,100,000,** 40% of the limit | **33%** | **82,000** | 290 / 3,400 | 820 / 5,000 |

Site 1 was overloaded from the start, with 20 homes on a VM. The benchmark gives a write stall of 87 ms, but that understates it, probably because commits that were already past the log kept being acknowledged. The rows below say more.

| Phase | Half | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- |
| Preload, by generator: three sites | 21.4 s | 22.4 s | 23.6 s | No tail |
| The same with site 1 down | 33.3 s | 39.0 s | 42.6 s | Not analyzed |
| The kill, after its time, by host | 9 ms | 33 ms | 53 ms | |
| New leader of site 1's stream | | | 208 ms | One election, after 156 ms of silence |
| Site 1's eviction is known, by metadata node | 398 ms | 448 ms | 470 ms | Not analyzed; the clocks differ by up to 250 ms, so these two rows are rough |
| **First write that began after the kill,** by generator | **327 ms** | 460 ms | 3,400 ms | The last was a mount on a full VM. A commit took 230 ms anyway |
| A read through the Go client at 810,000/s, p50 | 43 ms | 71 ms | 1,190 ms | The hosts of the slowest tenth withheld 3.2 of 7 vCPUs, and those of the faster half 1.2 |
| The same at the peak | 860 ms | 1,570 ms | 2,040 ms | A backlog in all, up to the generators' limit of 131,072 operations |
| Audit of 4.1 million keys in two sites | 25 s | 28 s | 41 s | Not analyzed |

| Share of the surviving 1,526 vCPUs | At 810,000/s | At the peak |
| --- | --- | --- |
| Nodes and mounts computing | 23% | 28% |
| Generators | 4% | 6% |
| Sending | 11% | 13% |
| Waiting for a disk | 0.6% | 0.5% |
| Withheld by the hosts | 27% | 23% |
| Idle | 34% | 30% |

Steal time and the guests' own counters do not add up exactly.

| Mean time of a commit at the median coordinator, ms | 810,000/s, site down | The peak | The limit |
| --- | --- | --- | --- |
| Its pack | 55 | 58 | 0 if the value fits into the log |
| Waiting for admission | 0 | 112 | 0 |
| Until it is executed | 66 | 126 | 40 for both: one round trip and the hops in a site |
| Until it is stable | 74 | 238 | |
| The rest at its home: the pack's interval, and the hop to the coordinator | 22 | 93 | |
| Between client and home, from the client's median | 14 | Mostly its own backlog | |

[commit-hops.md](commit-hops.md) lists each hop.

### What the changes did

- At 810,000/s one voter lost 2.9 vCPUs to its host, and no voter had the log later than 45 ms. Before, a loss of 2.0 had delayed two voters and their executors to 96 ms and more.
- A pack took 58 ms at the peak instead of 125. The effect of the verdicts' fix does not show, because the partners of lagging executors were the busiest.
- Live nodes were evicted 9 times in both benchmarks, against 34.
- A VM sent 2.1 packets for each completed operation instead of 2.6, and sending took 13% of the processors instead of 25%. That is the layout's gain.

### What stands in the way

1. **Executors on starved hosts.** Three of site 2's 18 lost 2.1-4.2 vCPUs, fell 5-7 s behind the log and answered nothing. Their partners then lagged by 100-300 ms, and every executor waited about 100 ms for verdicts. Each of the three
   held its lock for 54-63% of the time while over one vCPU was idle. They had 3 GB of their limit of 4 GiB in use, and garbage collection was 29% of two short profiles. Nothing moves partitions away from a slow host.
2. **A measurement beforehand does not find those hosts.** A voter that had lost no time in it then lost 4.6 of 7 vCPUs. Runs of a tenth of the size were valid, with 8-9% withheld. The full size always had a tenth of its hosts far worse than that.
3. **The design's floor for a commit is above the target.** On quiet machines the model takes 123 ms with packs: two round trips between sites 60, the cache lease 21, intervals 9, and hops and queues 33. 80 ms needs the values in the log, which these links cannot carry, or no cache leases.
4. **The generators' own backlog** voids every overloaded run, and costs it throughput: a Go client with 131,072 operations in progress fell 1.6 s behind.

The next run should have 27 or more metadata nodes a site, a `memory_limit` of 16 GiB for them, and hosts that withhold under a tenth.
