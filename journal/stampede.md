# Stampede control, and keeping bulk reads away from small ones

All figures are from one shared 32-core machine whose disks were served from the page cache. Those marked "stand-in"
ran real node processes against a throwaway single-node metadata service, because the real one was not ready; the block
store and the cache were the real ones.

## The problem

When a site dies, its clients move to nodes that never cached their keys. If every node fetches for itself, the durable
tier's load is multiplied by the number of nodes, at the moment when a third of it is gone.

## One fetch per site

`BenchmarkStampede`: 90 processes; 29 nodes of one site read the same 3,000 uncached objects of 16 KiB at once, and the
30th node fails 300 ms in. Two rounds each, stand-in.

| Variant | Durable reads per object |
| --- | --- |
| Homes and coalescing | 1.000 |
| The same, a home killed | 1.000 |
| The same, a home paused | 1.000 |
| `disable_stampede_control` | 29.0 |

The run without homes finished sooner (4.0 s against 6.5 s a round): with replicas in the page cache, a home is only an
extra hop. The defence buys a bound on durable load, not latency. In `workloads/stampede.yaml` at 90 nodes and 3,000
operations/s (stand-in, no injected delay), 7,003 of 73,130 reads reached the durable tier with it and 39,563 without.

**When to give up on a home.** The obvious rule, to ask the next home after a fixed delay, was rejected on paper: a home
that is slow because the durable tier is slow would be doubled exactly then, giving 2 fetches per block. A late request
triggers a ping instead, and only a home that misses the ping is replaced. The first version of that had a fixed ping
limit and failed reads under CPU starvation; see [replica-placement.md](replica-placement.md).

**Cycles.** With one coalescing table per node, the homes of two sites, or two relays, can each wait for the other's
fetch. Each role (reader, relay, home, home for another site) has its own table and admission, and waits only for later
roles.

**Hot segments.** Every reader keeps its own copy, so a home sees one request per node, not one per read. That is still
300 copies of 64 KiB, so past 8 requests a second it redirects to √n relays. A fixed two-level tree would do the same
without redirects, at the price of a hop on every cold read.

## What a hop costs

`BenchmarkRead`, all nodes on one core, in-memory disks:

| Tier | 2 KiB | 64 KiB |
| --- | --- | --- |
| Memory | 0.12 µs, no allocation | 0.15 µs |
| Disk | 2.2 µs | 15 µs |
| Neighbor | 34-37 µs | 161-164 µs |
| Durable, through a home | 62-70 µs | 242-307 µs |

System calls were 38% of the profile, TLS 18% and copying 10%; no function of the cache reached 1%. The only large gain
left is to remove a hop by making the replica's node the home. That was not done: one failure would then take both the
cached and the durable copy of the site, and the first touch of each object is all it saves.

## Scans

A wrong guess: that W-TinyLFU alone protects the hot set if first-time bulk segments stay out of it. It did for a single
pass (77.5% memory hits before, 75.6% during). In `workloads/scan.yaml`, where large objects are read repeatedly, small
reads fell from about 73% to 64% memory hits (stand-in). Admission compares one candidate's frequency with one victim's,
so a 64 KiB segment read twice evicts some 25 small objects read once. Bulk segments now have their own cache, sized to
what small ones leave, and the same run gave 73%. The stream buffer is also no longer reserved until a bulk segment
appears, which raised the hit ratio without a scan from 77.5% to 79.4% in `TestScanCostsTheHotSetFewHits` (78.2% during
its scan).

Pacing bulk fills (8 fresh ones per node), together with not prefetching for reads of 1 MiB, was meant to cut the tail
of small reads beside 200 MB/s of bulk reads. Warm-read p99 in alternating runs was 3.0, 5.6, 3.7 and 4.5 ms with it,
and 4.9, 6.5 and 2.5 ms without. Other load on the machine moved the figure more than the change did, so the gain is
unproven. It was kept because it bounds the work that can queue ahead of a small read.

## On the real cluster

`BenchmarkStampede` with the real metadata service, 8 vCPUs: 1.001, 1.006 with a killed home, 1.004 with a paused one, and
29.2 without the defence.

By then clients sent each key to one node, which is a defence of its own: in `workloads/stampede.yaml` at 90 nodes,
turning homes off only raised the durable reads from 7,500 to 18,300, and changed no latency. In all six runs the survivors
met the SLO 0.8 s after the loss, and the killed site missed it in its 5 s before the fault (warm-read p99 17-31 ms). One
timeline showed a spike in the first measured second, when the benchmark collects the counters of 90 nodes. The section
"The benchmark's own polls" proves that cause.

Routing by key also undid two things. One very hot object went to one node, whatever the relays did; the client now spreads
a key that it finds in a small table of sampled recent keys. And the home, chosen by block range, became a pure detour: 68
of 730,000 reads of `booking.yaml` found anything there. Small objects are now homed by key. The cache, block store and
destager fell from 18.9% to 13.3% of the nodes' profile (one run each, on a busy machine). The price is that a site
holds one cached copy where it held two, so after one node of three is killed more reads cross the WAN: the SLO returned
after 3.2 and 4.2 s in `dirty-data.yaml`. It also leaves the neighbor tier about 0.05% of the reads of `booking.yaml`, and
the disk tier none until memory is full.

A miss then still took three hand-offs between goroutines. Reading the page cache with `RWF_NOWAIT` on the connection's
reader, and waiting for the replica with a callback, removed them. `booking.yaml` through the client at 20,000 operations/s,
8 vCPUs, alternating:

| | Operations per CPU second | Cold-read p99, ms |
| --- | --- | --- |
| Before | 3,948, 4,111, 4,018 | 31, 16, 27 |
| After | 4,446, 4,129, 4,134 | 14, 13, 15 |

The tail improved; the CPU gain is near the noise.

`TestWarmupRepairAndFsck` was reported to fail under load. It passed 12 of 12 runs beside 24 busy loops on 8 vCPUs, and
failed 4 of 8 when the nodes of its site were stopped in turn for 300 ms, as CPU steal does. It required every read after
`warmup` to hit a cache, but a read goes past a home that is silent for 60 ms, by design. The test now asks the nodes
whether they hold every byte.

A review found that check weaker than the old one. It accepted bytes on any node of the site, counted the same half of an
object on two nodes as the whole, and no longer read the objects. It now requires each home to hold its own bytes, reads
every object, and allows at most half of those reads to reach the durable tier. The old rule, that no read does, cannot
hold on a starved machine.

## The benchmark's own polls

`bench` read every node's counters at the start of the measurement and 300 ms before each fault, with a new TLS connection
to all nodes at once. All sites stalled, but the killed one has only 5 s of samples, so its p99 was the worst.
`stampede.yaml` with 45 nodes at 3,000 operations/s, on three machines of 8 vCPUs:

| Polls | Warm-read p99 of the killed site, ms |
| --- | --- |
| As they were | 24.5, 28.5, 29.8 |
| None | 3.3, 2.4, 3.3 |
| Spread over 200 ms | 9.9, 10.1, 4.1 |
| Spread, on connections opened before the warmup (kept) | 3.0, 2.6, 6.6, 5.9, 4.8, 3.9 |

The first three rows alternated. The last ran later and includes the admission rule below. With 90 nodes at 6,000
operations/s on 32 shared vCPUs, the killed site had 1.1, 3.3 and 2.3 ms. The second run missed the SLO at the other two
sites, with 5.6 ms.

## Memory admission on the second read

With one cached copy per site, the disk tier served no read of `booking.yaml`, through the client or the mount. Nothing was
broken: the limits were applied and the disk was filled, but a site fetches about 50,000 segments of 2 KiB in a run, which
fit its 200 MiB of memory. The main job is required to use every tier, and that was the motive for this change.

A home now writes a small segment from the durable tier only to disk, and admits it to memory when it is read again. Through
the client at 10,000 operations/s, one pair on each of three machines of 8 vCPUs:

| | Memory | Disk | Neighbor | Durable | Operations per CPU second |
| --- | --- | --- | --- | --- | --- |
| First read | 276,000 | 0 | 151-174 | 99,000 | 3,027, 2,847, 2,752 |
| Second read | 250,000 | 26,000 | 158-186 | 99,000 | 2,765, 3,009, 2,513 |

It gains no speed. The mean is 4% lower, but the later run of each pair was 6-9% faster whichever rule it had, so the cost is
not resolved. The counts imply that about a quarter as many segments enter memory; the processes' size was not measured. In
`scan.yaml` memory hits fell from 81% to 72%, and the disk serves the difference. Through the mount at 3,000 operations/s the
disk served 7,500 reads and neighbors 65.

**The rule was reverted** (it is commit `c7c5c04`). `booking.yaml` through the client at 100,000 operations/s with site 1 killed,
24 s, 32 vCPUs, three alternated runs:

| | Memory | Disk | Durable | Operations per CPU second | Inside the SLO |
| --- | --- | --- | --- | --- | --- |
| First read (`69dc61a`) | 1,600,000 | 106,000-109,000 | 357,000 | 8,500, 8,806, 8,780 | 2 of 3; the host was busy in the first |
| Second read (`8f28fd9`) | 1,544,000 | 156,000-161,000 | 355,000 | 8,453, 8,943, 8,967 | 3 of 3 |

The suspected 4% of CPU does not exist. But the rule only moves hits from free memory to the disk, and at this rate the disk
tier serves without it, because the segments read no longer fit. A disk tier that serves nothing while everything fits in
memory is correct. `TestEveryLocalTierServesAWorkingSetAboveMemory` checks the other case on real processes.

## Failures of all-operations.yaml through S3

Two runs failed 2,628 and 2,652 of 68,000 operations, none outside a fault and its 5 s window. Of these, 2,567 and 2,566 were
sent to the cut-off site or the paused node. Another 60 and 85 began in the second after the partition ended, and one in the
second before it began. The likely cause of the 60 and 85 is the healed site's endpoint, still at `max_requests` with the
requests that had waited; the report does not list errors by second. The Go client failed 3,723, all isolated.

That left the reads after the warmup allowed to fetch half of the segments, which is too loose. The wait before a bypass is
now the setting `suspect_after`, and `TestNoReadIsColdAfterWarmup` sets it to 1 s and allows no fetch at all. With the nodes
of the site stopped in turn for 300 ms it passed 10 of 10 runs; with the default of 50 ms, 3 of 10 failed. A second warm
copy in the site was not tried: it would halve the cache, and a reader that pauses suspects both homes.
