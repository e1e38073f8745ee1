# Twenty thousand clients

## Problem

The benchmark's one client per site hid four costs. The peak spread over 20,000 clients is 81 operations/s each.

| Before | Cost | Now |
| --- | --- | --- |
| Above about 100 requests a second a client dialled every home | 10,000 connections at each home, over the limit of 8,192 | Three homes of each group, unless it has 4 requests a second for every home. It returns to three below 1 |
| A lighter one used only its 8 random nodes | Every node then reads from every executor, too rarely to keep a lease | Each 32 requests pay for one dial, however slowly they come |
| Each of the 8 was probed every 100 ms while in use | About 50 probes a second for 81 requests | After 64 requests, on silence, and at intervals that double to 1.6 s |
| An idle client probed a random one of the 8 every 5 s, and all 24 of three sites after a timeout | 20,000 clients on 5 cores never finished their handshakes, and the preload did not end | Always the same node, and twice as many after each timeout |
| No connection was closed | The configured nodes kept one for each client | Closed after one to two idle minutes |

A home's connections are thus bounded by its requests, plus 1,300 for 10,000 clients in a site of 279 homes and 12 partitions.

## Rejected

- **Three homes for every client.** A key is then cached at every home of its group, which [costs hits](packet-budget.md) and a hop for stored bytes. A few hundred busy clients need not pay that.
- **A number of homes in proportion to the rate.** Half of the homes have most of the packet cost of all, and half of the gain.
- **No periodic probes.** Their replies carry the homes, and the round trip from which a mount computes its validities.

## Results

20,000 clients in 12 processes and 63 nodes on one 32-core machine, in one run: no node had over 3,300 descriptors or 700 MiB of its 1 GiB, and none was evicted. But the
machine was saturated, about 11,000 operations failed, and the run did not end within 110 s, so it shows the limits and not that the clients are served. A client took 1.5 MB.

In a soak of 17 minutes at 5,000 operations/s, with 60 clients and nine nodes of 768 MiB, nothing failed. Each node reached 500-580 MiB in 5 minutes, and ended at 560-650.
Two of them still grew by about 5 MiB a minute, so it was too short to show that they level off.

## A second soak

12 minutes with the same load and sizes, with a heap profile every two minutes. Five nodes had 625-648 MiB after 2 minutes and 644-683 after 10. One node's live heap stayed between 192 and 231 MB,
and its largest parts were the log in memory and the record cache, which have limits. I found nothing that grows without one. The run was stopped for lack of disk space, so 30 minutes have still not run.

## Handshakes

1,200 clients in one process, with 21 nodes on 10 vCPUs, served 6,000 operations/s for 4 s and then collapsed, in two runs of two. Half to two thirds of the generator's time was in dials, and it had only
three processors, which is corrected. It probably also reached its limit of 20,000 descriptors. I did not find what started it.

A light client dials each of its eight candidates at its first key for that node. At its first suspicion it dials 16 more in the other sites, and it dials those too once its own site seems silent.
All clients of one process are late together, which real ones are not.

I tried dialling the other sites at a suspicion only from 480 requests a second. With 6,000 clients in six processes on 32 vCPUs, 99,650 of 200,000 operations succeeded against 56,678, in one run each.
Both runs collapsed from their first second, and their host withheld 140-170 CPU seconds, so that shows no gain. It was not kept, since it adds a handshake to a light client's failover.
The next step is for a light client to stay with the candidates that it is connected to, and to pay for others from its requests as it does for homes.

Read from the code, and not measured: a first handshake counts as silence, so one that takes 150 ms makes its node suspect, and that dials all 24 candidates. A longer limit during a handshake would end that loop,
but a paused node accepts connections too, so every new client would wait that long for one. It is not built.
