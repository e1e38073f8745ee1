# The packets of a read

## Problem

900 nodes at `189af7c`, on virtual machines whose tunnels carry 20,000-30,000 packets a second, were slow at every rate. At 202,000 operations/s they sent
15.6 packets for each, a third of them empty acknowledgements. A saturated tunnel's round trip grew from 2 to 25 ms. The peak allows about 2.5.

| Cause | Evidence |
| --- | --- |
| A client used three homes of each group, but 60 partitions have 4.35 homes each | 180 connections for each client, with one reply in each packet even at 810,000 operations/s |
| Writes waited at most 2 ms, and only beside four other calls | 379,000 lookups took about 330,000 writes of the executors |
| A block read that took 20 ms sent a ping, on a connection with two messages a second | Read from the code. Congestion thus added packets |
| Executors shed lookups while they waited for others' verdicts | 160,000 failed reads a second at 810,000, with half of their processors idle |

## The floor

A connection with λ messages a second that writes once in T sends (1 - e^(-λT)) / λT packets for each. At the peak a client has 12,000 requests a second, and a home 2,900.
The table is calculated, for both directions of all hops, in packets for each operation. 0.3 of each figure is the first read of a version from its block.

| A client's connections | T = 4 ms | 8 ms | 16 ms |
| --- | --- | --- | --- |
| All 261 homes | 2.4 | 2.0 | 1.6 |
| 12, one for each of 12 partitions. Bytes come from 21 other homes | 2.3 | | |
| **60, one for each shard of four or five homes** | 1.9 | 1.4 | 1.0 |
| 60, the same for all clients | 1.6 | | |

So the interval matters more than the topology. Sending everybody to the same 60 homes has the fewest packets, but its busiest machine has as many, and no client could leave a slow one.

## Changes

| Change | Reason for this form |
| --- | --- |
| A connection that carries reads writes once in twice the queue delay, up to 16 ms | A fixed interval would break the 5 ms of a fast network with round trips above 0.5 ms. The delay is zero there |
| The delay is the median excess of pings that join other writes | The latency of reads includes their waits for writes, for disks and for the interval itself, which would then feed on itself. TCP's smoothed round trip includes delayed acknowledgements |
| The client divides each group into shards, and uses one home of each | My first version made the nodes' groups smaller. That moves every home when a site passes a size, and gave a home of a group of four 19% more keys |
| Most probes decide whether the link is slow | The first reply did, which may come from a node on the client's host |
| `TCP_QUICKACK` is cleared after a pause of 40 ms | Linux otherwise acknowledges at once after a pause. By calculation that is 0.2 packets at 10 messages a second. Not measured by itself |
| A block read is late only after eight queue delays | Not measured by itself |
| An executor never sheds its first 8,000 lookups a second for each processor | They take a tenth of its time, and a bounded number of packets |

## Results

`tools/packetbench` with 12 hosts of two homes and a client, 19,200 operations/s of `booking.yaml` with a fifth of the keys, and 3 ms between hosts. One run each, with all changes
together. Only those 12 hosts were limited. The tool's own forwarding was congested even without a limit.

| Limit of a host, packets/s | | Packets for each operation | Warm read p50 / p99, ms | Commit p50, ms |
| --- | --- | --- | --- | --- |
| 4,200 | Before | 2.6, which is the limit | 542 / 1,577 | 750 |
| | After | 1.4-1.6 | 45-51 / 98-108 | 137-145 |
| None | Before | 3.7 | 22 / 70 | 120 |
| | After | 1.6 | 26 / 80 | 116 |

The second run of 900 nodes, at `08bfc246`, had these changes and others to mounts, slow homes and writes, so it does not isolate them.

| | First run | Second run |
| --- | --- | --- |
| Warm read p50 at 405,000 operations/s, ms | 71 | 6 |
| Packets a second of the median host of homes at that rate | 18,300 | 10,700 |
| Most operations completed a second | 970,000 | 1,440,000 |
| Median queue delay of the homes at 405,000 and at about 1,100,000, ms | | 4.2 and 8.9 |
| Read requests for each write to a client at those rates | | 1.1 and 1.8 |

At the peak the hosts of homes sent 18,000 packets a second, about 2.1 for each operation with those of the packs. I had calculated 1.0-1.4 for reads alone.

## Wrong guesses

- I first meant to use all homes on slow links too, because a third of the reads had counted as `neighbor`. With inline values that tier is the lookup, not a second hop.
- I expected longer leases to be needed. But lookups that share packets cost none, and every commit would wait for the longest lease of a starved holder. The limit stays 24 ms.

## Open

- A fifth of the remaining packets are empty. Linux acknowledges at once when a program has read two small segments without sending one.
- A client's connection had only 115 requests a second at 1.1 million operations/s. By calculation 30 shards instead of 60 would save 8-14% of the packets, for more hops to other homes.
- At the peak 70,000-95,000 lookups a second were hedged. I infer that they waited for writes, which took over 500 ms, and so waited at the second executor too. An executor that has answered a later lookup could be given longer. One whose disk hangs looks the same, so that needs a flag in the protocol.
- Bindings answered 28% of the homes' reads there, because four homes keep each key and their lookups wait for most of a lease.
- The first read of a version from its block, 79,000 a second, shares no packet, and its connections were still being dialled 20 s into the first run.

## Hedges of lookups that wait for a write

The 70,000-95,000 hedges a second were a tenth of the lookups, which is the whole retry budget. So they also left none for a lookup that needed one.

| Option | Assessment |
| --- | --- |
| No hedge against an executor that answers other lookups | One whose disk hangs, or that applies late, answers most lookups too. Not built |
| A delay that follows the router's commit latency | A home's commits go to the same executor, so a late one would lengthen its own delay. Not built |
| The executor says that a lookup waits for a write | One more packet for each, or a field in every reply. It does not say whether the partner would wait as long. Not built |
| **Hedges against a replying executor go on while two thirds are answered first and within 100 ms** | Otherwise one in 17 is sent, and the others wait for 700 ms. It needs no change of the protocol |

In the router's simulation, a quarter of the lookups wait for a write that ends within 500 ms at all executors. A call then makes 1.14 attempts without the change and 1.04 with it, of which 0.01 is the initial credit.
When the writes become fast and the executor's disk hangs at the same instant, no lookup takes over 500 ms, and 2 s later none over 125 ms.
