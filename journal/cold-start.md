# The first load on a large cluster

## Problem

`tierstore bench workloads/booking.yaml --nodes-per-site 100 --interface sdk` used 26 cores for 10,000 operations/s and
rejected most of them for half a minute. 150 nodes on 8 vCPUs did the same.

I expected handshakes, but they were 15% of the nodes' profile. The cluster had 28,000 connections, where reads inside the
sites need 7,350. A block read that waited for its dial was hedged after 20 ms. Its ping waited behind the same dial, so the
peer was suspected, and a read whose peers are all suspected goes to further ones without a budget. Each of those had to be
dialled, most in other sites. Meanwhile every waiting read woke each 10 ms.

## Changes

1. A request that waits for a dial is neither probed nor hedged, for up to a second.
2. The suspicion delay grows with the number of suspects in the site.
3. A waiting read checks its peer at intervals of a quarter of its wait.
4. Only prompt reads refill the hedge budget, by a tenth each. Before, every read added a quarter.

They were measured together, on top of the routing to homes (read-routing.md). Routing alone did not help: at 5,000
operations/s on 150 nodes, with the profiler on, 83% failed.

| `--no-faults --warmup 1s` | Before | After |
| --- | --- | --- |
| 300 nodes, 32 vCPUs, 10,000 operations/s for 12 s, one run: failed | about 67,000 | 114 |
| Read p50 of each second, ms | 340 to 2,400 | 160 to 330 |
| 99 nodes, 8 vCPUs, 2,500 operations/s for 15 s, a third of the keys: failed of 37,500 | 22,884; 8,780 | 0; 0 |
| Seconds until the read p50 is under 10 ms | over 15; 14 | 4; 4 |
| 150 nodes, likewise: failed | 2,461; 16,954 | 7,766; 1,331. With the later leases 1,653; 848; 3,390 |
| Seconds until the read p50 is under 10 ms | 11; over 15 | over 15 in all five |

The old and new runs on 8 vCPUs were not alternated. The old run of 300 nodes had a busier host, and was stopped before its
check. No other run had a violation.

So the rejections are gone at 10 to 12 nodes per core, but the latency is not: the 300 nodes still used 22 cores, and cold
reads had a p99 of 5.9 s. At 19 nodes per core there is no clear gain. In the first three seconds handshakes now take 24% of
the machine and page faults 14%.

## What failed

Neither probing nor hedging a read that is faster than four recent pings gained nothing: 6 and 6 s to recover on 99 nodes,
and 450 and 8,344 failures on 150. It was removed.

## What remains

Each home dials every block holder of its site, which is quadratic. A node with its own machine has 300 dials and 300
accepts to pay for; nodes that share a machine pay for all of them at once. Two changes were not measured: excusing a queued
dial for as long as its queue advances, and dialling the site before the first load.

## Reading through a proxy

A later run on 300 nodes failed nothing and had a read p50 of 1 ms after 9 s. It averaged 13 cores over 20 s, and handshakes were a quarter of the profile.

A prototype dials two holders a second. Meanwhile it reads through the node in its own row and the holder's column of a grid, which needs
2√n connections. On 150 nodes and 8 vCPUs, in one run each, it failed nothing and recovered after 10 s; without it 754 operations failed and 14 s
did not suffice. A first version, which asked the holder itself after a second, saved no handshakes. The prototype is commit `22e6ab5`, and is not in the product.
