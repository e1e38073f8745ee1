# What limits the commits of 45 metadata nodes

## Problem

Forty-five metadata nodes committed 2.5 times as much as nine, where the target is four times. The working guess was
that the nine voters ran out of CPU, and that more streams on other voters were needed.

A profile refuted the first half: at saturation a voter used one of its four cores, and no machine more than three.
So each process logged, ten times a second, how far behind the log clock its arrivals, receipts, commits, stable timestamp
and executors were. The lag grew first between a site's root and its other two voters, and then behind single executors.

## Changes

metadata-mix.yaml, one 4-vCPU VM per metadata node, clients connected straight to them, steps of 3 s. Each row is one
run on newly started VMs, whose speeds differ, and includes the rows above it.

| Change | Commit p50 / p99 at 49,000 commits/s, ms | Highest commits/s | Bytes sent per commit, all VMs |
| --- | --- | --- | --- |
| Before (da46b89, clients through other nodes) | 105 / 163 | 57,700 | 13.8 KB |
| A partition gets only its own operations; verdicts of 4 bytes instead of 30 | 125 / 236 | 49,400 | 7.6 KB |
| The same VMs with CUBIC instead of BBR (not kept) | 114 / 159 | 53,800 | 7.7 KB |
| The log lane is compressed | report lost | report lost | |
| A lagging member's gate lease is capped; siblings relay to each other | 90 / 126 | 72,400 | 6.3 KB |

I cut the fourth run off during its audit. Its lag samples survive: at 200,000 operations/s the hop from the root to a
voter took 5 ms instead of 11, and the stable timestamp was no earlier, because one executor was 49 ms behind.

**Own operations only.** Every create also goes to the partitions of its parent directories, and a transaction went whole
to each partition. By count a site's voters sent nine times the log. A parent's partition now gets about 16 bytes, and all
partitions together under 1.5 times the log. That halved the traffic and gained no throughput, because it was not the
traffic on the busiest link. The first version allocated each filtered batch too large, which cost 7% with 2 KiB values
(74,100-79,400 commits/s against 77,500-83,600, 27 nodes on one 32-vCPU machine); it now uses one buffer.

**Compression.** On this workload's log, whose values are random:

| 32 KiB at a time | Ratio | MB/s |
| --- | --- | --- |
| **S2** | 1.43 | 629 |
| S2, better | 1.45 | 234 |
| Zstandard, fastest | 1.52 | 58 |

Compressing an entry once, in its leader, would save CPU and disk too. It was rejected because it changes the log's format
and because every bound on the log's bytes would have to count the uncompressed size. After a message that shrinks by less
than a fifth, nothing is tried for 250 ms, so booking.yaml's random values pay almost nothing.

**The cap on gate leases.** A holder doubles its lease when a grant is late, and a gate ignores a holder that is more than
one lease behind. So a slow holder asked for more until it was granted, up to 300 ms, and every commit waited for it. A
gate now grants at most 5/4 of its holders' median request. In the simulator, with 150 ms added to one member's packets,
the slowest commit fell from 350 ms to under 110. That member refuses reads meanwhile, and its partition's other executor
answers them.

**Siblings.** The root sent the whole log to both other voters. Multiples of the log, by count:

| Layout | Busiest link | With a site down | Most that one voter sends |
| --- | --- | --- | --- |
| The root sends all to both | 1 | 1 | 2.67, and 3 with a site down |
| A chain of three (not built) | 1 | 1 | 1.86 |
| **Each stream goes to one, which relays it to the other** | 0.67 | 0.5 | 1.72 |

The simulator measures 0.96 before and 0.67 after. It costs one hop inside the site, so only clusters with dedicated voters
do it. The 3 came from a lost site's stream electing a second root in a surviving site, which then received everything
across the WAN twice. That stream now prefers the voter that leads already.

## More streams on other voters

Not built. I designed it twice and dropped it both times:

- A version has three bits for the stream, so one more set of nine voters is all that fits without a new format.
- Those nine come out of the 36 executors, which used 2.5 of their 4 cores at 72,000 commits/s. Twenty-seven would saturate
  at about the same rate.
- Their leaders and relays would add to the nine processes whose pauses delay every commit, and that tail is at its limit.
- The target's 240 MB/s of log need about 3.3 Gbit/s at a voter, which a data center's network has and these VMs' do not.

## What remains

At 72,000 commits/s each voter sends 27-35 MB/s through its tunnel, and the lag now grows in the hop between the siblings.
They decode, filter and compress under the replica's lock, and their ticks run late. I could not tell which of the two
is the cause. Moving that work out of the lock is the next thing to try.

Nine nodes reached 29,000-30,000 commits/s in the same run, so 45 give 49% of linear, as before: the small cluster gained
as much from other changes. It has two advantages that no change removes. Its voters also execute, where 45 nodes leave 36
executors, which alone limits the result to 80%. And each of its nodes runs two of three partitions, so few verdicts cross
the network.

Twenty-one nodes reached 26,300 commits/s, no more than nine. With dedicated voters, on other VMs, they reached 35,000
against 30,000-32,000 for nine. That is within the spread between VMs, so the threshold stays at nine nodes per site.
