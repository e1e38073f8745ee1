# A packet budget for the peak

900 nodes [collapsed](peak-run.md) at 600,000 operations/s, on VMs that send 22,000 packets a second. The aim was at most 14,000
for each role at 1.62 million. No run of that size was possible, so single roles ran at their share. Each figure is from one run.

## Two test beds

**One executor pair on 36 VMs.** One partition, 48 homes and 24 clients in one site, at 136,000 operations/s, with a site down.
That is a pair's share of the peak's reads and of the commits that it coordinates, but only 40% of the writes that it would execute, and
no verdicts. A VM had two homes and a client on 4 vCPUs. The build was patched so that five metadata nodes have dedicated voters, and so
that each client ranks all 48 homes in its own order, which imitates three homes in each of 12 groups. It had the first four changes below.

**`tools/packetbench`** gives each host of a layout a network namespace behind a TUN device. Injected delay would not do: it hides the
round trip from the coalescing, and socket writes omit TCP's acknowledgements. Its counts are good at low rates. Every run at 40,000
operations/s or more overloaded the machine, which was shared or starved each time.

## The budget

| Role | Packets/s at the peak | Basis |
| --- | --- | --- |
| Executor | 12,700-13,200, and up to 1,500 for verdicts | VMs; the verdicts from an overloaded run of 12 partitions |
| Voter | 1,300-1,700, and up to 4,000 for verdicts | VMs; the verdicts from ordering-voters.md |
| Go client, 2,840 operations/s | 3,900 | 1.39 for each operation in packetbench |
| Mount, likewise | 3,700 | packetbench, with three partitions |
| A home and its client, 16-byte values | 7,400 | Half a VM |
| The same with the real sizes and packs | 9,600-10,300 | Half a VM that was near its limit, so a lower bound |

So a VM can take one home and its client, and not the two of the earlier runs. By calculation, the hottest key adds 1,200 reads/s to each
home of its group, and so does a directory that all mounts refresh. The busiest home of the busiest partition gets about twice the mean.

## Changes

| Change | Before | After |
| --- | --- | --- |
| A node's replies to other nodes over slow links share 9,000 writes/s | Executors sent 18,700 and 8,800 | 13,200 and 12,700. Read p50 7 ms and 6 ms, commit p50 73 and 70 |
| Over a slow link a client uses three homes of each group. 72 homes, 10 requests/s for each client and home | 2.06 packets for each operation, 44% of them empty; 83% of reads from memory | 1.39, 22% empty; 65% from memory |
| A transaction goes to the executor of its first mutation | Half went to one with which the home shares no packets | Not measured |
| An executor that lags by 200 ms for three heartbeats halves its lookups at each further one | Evicted, in a fluid model | Never, at up to 10 times its capacity. Not shown on real processes |
| Leases grow to 24 ms instead of 12 | Hits at round trips of 7, 10 and 14 ms: 57, 22 and 0% | 56% at each. The receipt delay's p50 grows by 0.4-0.6 ms at 5-7 ms (simulated) |
| A hedge that wins does not move the lookups of an executor that answers others promptly | | Unit test only |
| An executor that keeps refusing is avoided for longer, up to 1 s | Asked again every 20 ms | Unit test only |

A slow link is one whose lowest TCP round trip is 500 µs or more. On the VMs it was 0.8-2.4 ms.

**Few homes have a price.** A key is cached at all 24 homes of its group, so the model's hits fall from 80% to 56%, and an executor gets
31,000 calls a second instead of 18,000. Stored values also take a hop to their real home. With one home per group the busiest would have
1.9 times the mean, and with three 1.45. With the real sizes the two choices were not compared.

Routers send shed lookups to the partner or reject them, and never to another site, which grants no leases. The objection in
starvation.md, that lag can come from a slow link, is met by a floor of 2,000 lookups a second.

## Killing one of the pair

The last three changes came from this, and have not run on VMs. No run had a second eviction, with or without the pacing and the shedding, and at most 32
operations failed in a second. But read p50 rose to 24-45 ms and stayed there, and the other site's executors sent up to 7,000 packets/s. In
one run with the real sizes, a home's hits were under a quarter before the kill and none after it, and it counted up to 2,000 failovers a second.
A voter was copying the partition and refusing lookups meanwhile. That round trips had passed the leases' limit of 9 ms is an inference.

## Commit latency

| Term | ms | Source |
| --- | --- | --- |
| 30 ms between sites, batches of 8 ms and the holds before them | 46 | `TestScaleModel` at 400,000 operations/s, with 0.2 ms in a site |
| The tree's hops at 3 ms | 13 | The same with 3 ms |
| Receipts that wait for cache leases | 7-10 | `BenchmarkSiteAtPeak` |
| Client to home to executor and back, with coalescing | 8 | Calculated |
| Unexplained, of the 92 ms on 165 nodes | 15-18 | Its VMs had eight nodes each; queueing there is my guess |

An executor's held transactions waited for a second round at its parent. They now go straight to the leader: the model's p50 / p99 fell from
59 / 68 to 54 / 65 ms. Batches of 4 ms instead gave 51 / 57 ms. On the VMs they saved about 4 ms of p50 and cost voters 60-85% more packets, so the default
stays. With packs the VMs had 141 / 390 ms, so **the limit of 130 ms is far off with the real sizes.**

## Compaction behind packs

Every pack holds bookings, which are never overwritten, so every pack is compacted. Each partition read each of its sparse packs whole, one at a
time. At the peak that is about 2,000 packs and 170 MB a second for each partition, against 330 round trips and a limit of 32 MiB. That is
calculated; three partitions hide it. A partition now reads only its own ranges, 64 at once and sorted by holder.

The new code ran for 30 minutes at a 48th of the peak: 12 surviving nodes, 12 partitions, 2,520 writes/s, a 48th of the keys, 20 files a second
for each node, and `compact_mib_per_second: 1`. No operation failed, and there was no violation. Commit p99 was
170 ms in quiet seconds, with packs every 100 ms, and 387 ms over the run, which shared its VM with another test for a minute.

| Seconds | 286 | 575 | 864 | 1,152 | 1,440 | 1,813 |
| --- | --- | --- | --- | --- | --- | --- |
| MiB of blocks just after a sweep | 4,382 | 5,706 | 6,923 | 8,113 | 9,335 | 10,513 |
| Less the live bookings, 3.7 MiB/s | 3,300 | 3,600 | 3,700 | 3,900 | 4,000 | 3,800 |

Between sweeps it is 1,600 MiB more. At the peak, compaction would also add about 40,000 relayouts a second to the log, which no run has included.

## Not resolved

- 21 metadata nodes, side by side on a starved machine: `2ecec51` committed 11,700/s of `metadata-mix.yaml` and this code 9,900, with 12% fewer
  operations for each CPU second. That suggests a regression, and a smaller one than the earlier runs did.
- The 4% of rejections on 36 saturated nodes. Those runs timed out.
- Writes alone were not run again. The limit of 105,000/s predates the change to parent directories in ordering-voters.md.
