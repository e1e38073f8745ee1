# Shed lookups and hedges on 900 nodes

## Problem

At `f32e22b`, on 484 machines at 1.62 million operations/s with a site down, the homes failed 170,000 reads a second as overloaded. A slow relay and slow verdicts kept many executors
over 200 ms behind the log, although their machines had one or two vCPUs idle. The mean executor had 20,000 lookups a second, and the busiest 37,000.

The homes sent 965,000 first attempts a second, and the executors gave 974,000 bindings, which only first attempts ask for. So nearly every first attempt succeeded, and the reads failed for something else.
Every home also hedged a tenth of its lookups, which is its whole retry budget, whether its queue delay was 5 ms or 130.

## Causes

Each was found in the code and then reproduced in the router's simulation, with 1,000 lookups a second and three seeds. The metrics of the run do not say how the failures divided among them.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A hedge that was shed ended the read, because the retry loop did not count the first attempt as pending | The read waits for its first attempt | 12% failed | None |
| A shed lookup failed. The throttle keeps sending an executor half as many again as it accepts, so a third failed beside an idle partner | It goes to each partner in the site whose throttle admits it, without budget | 35% failed | None, at 1.35 attempts each |
| A gap of 50 ms in an executor's replies released all its postponed hedges. Starved hosts have such gaps all the time | 150 ms while its hedges are postponed | 1.11 attempts each | 1.03 |
| A congested home hedged lookups whose hedges waited in the same queue, and changed its executor when one won | Its thresholds grow by twice its queue delay | 1.09 attempts each | 1.00 |

When the whole site sheds, a lookup still fails at once, and costs 0.16 attempts as before. A silent executor is left up to 100 ms later while hedges are postponed.

## When an executor sheds

Its least quota was 8,000 lookups a second for each processor, counted between two heartbeats. The busiest executors were near that on average, and a pause delivers several heartbeats' lookups within one.

| Option | Assessment |
| --- | --- |
| Shed only while the process has no idle processor | Not built. A starved process looks idle, and lookups also delay execution through its mutex |
| Ignore a lag in receiving the log | Not built. Lookups can starve the connection's reader too |
| **Twice the least quota, and its unused part is saved for a second** | A lookup took about 17 µs in the profiles of those machines, so that is a quarter of a processor there |

`TestExecutorThatLagsInApplyingShedsLookups` therefore offers 30,000 lookups a second instead of 10,000. Its assertions are unchanged.

## Congested homes

The mean read at a home took 88 ms. Machines with a queue delay under 10 ms mostly had 30-60 ms. Those with 60-130 ms, which served 7,000-11,500 reads a second, had 190-430 ms and kept their clients.
Over slow links a client now leaves a home at twice the median probe instead of [four times](slow-homes.md). The other homes of its shard serve the same keys, so their caches are warm.
In the client's simulation a home with three times the others' round trip is left within 3 s. Before, it was never left.

None of these changes has run on separate machines.

## Rejected: a shorter linger for lookups

A home has few connections with lookups, so I expected a quarter of the [linger](read-packets.md) on them to cost few packets, and to shorten half of all reads and every commit.
`tools/packetbench` had six hosts of two homes and three clients, 6,000 operations/s and a limit of 3,000 packets/s, on four shared processors. Two alternating runs each:

| Linger of lookups | Packets/s from a host of homes to executors | Warm read p50 / p99, ms | Commit p50, ms |
| --- | --- | --- | --- |
| **As for reads** | 410; 471 | 23 / 72; 13 / 69 | 107; 115 |
| A quarter | 688; 629 | 27 / 101; 23 / 99 | 176; 148 |

The executors answer each packet, and reached their own limit. They were voters too, so dedicated ones may do better. The change was a division in `getLinger`.
