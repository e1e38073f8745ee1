# Clients that started together stopped the cluster

**Found by** a model acting as tester, from the known timeouts of [many clients](many-clients.md#handshakes). Go clients in processes of 500 started within one second, and each read one key a second.
With 3,000 of them and nine nodes on two vCPUs, about 150 reads a second succeeded for all 30 s of the run, and 12 healthy members were evicted. On one vCPU a client that was already connected could not write either.

**Cause.** A handshake costs each side about 1 ms here.

- A client counted its first handshake as silence after 150 ms, and then dialled every candidate: 9 in this cluster, and 24 in a large one. The loss of a site did the same to clients that were connected.
- A node ran 1,024 handshakes at once and oldest first, also those that their clients had abandoned. They ran ahead of its heartbeats, and the dials of other nodes waited behind them.

**Fix.**

- Below 400 requests a second, a client that suspects a node dials one node in each site that has no healthy connection, or two in its own. The other candidates get no request until they are dialled, one every 1 to 3 s.
  One node in each site outlasts a site plus a node, so a failover waits for no further handshake.
- A node runs one key exchange of a client at a time, and spaces them by their elapsed time. It takes its own site first and the newest first, and closes a connection that has waited 4 s or is the oldest of 2,048.
  The TLS server name tells nodes and other sites' clients apart. Earlier releases send none, and count as clients of the node's site.

## Results

1,500 clients on two vCPUs, and nine nodes on two others of a shared machine, for 24 s. The variants ran alternately, and each cell lists its runs. The parent is `696102b`.

| Variant | Seconds until 1,400 reads a second | Failed reads | Evictions | Slowest put of a connected client, ms |
| --- | --- | --- | --- | --- |
| Before | 14, 11, 11 | 217, 3, 0 | 14, 3, 2 | 1,357, 673, 1,140 |
| Only the node's queue | 13, 11 | 136, 4 | 0, 2 | 808, 871 |
| Only fewer dials | 7, 5 | 0, 0 | 1, 0 | 1,395, 540 |
| **Both** | 4, 6, 5 | 0, 0, 0 | 0, 0, 0 | 210, 277, 511 |

Then 1,000 connected clients lost site 0. These are the reads in that second and the next three, in one run each. None failed.

| Fault | Before | After |
| --- | --- | --- |
| `SIGSTOP` | 651, 599, 725, 999 | 924, 1,000, 1,000, 1,000 |
| `SIGKILL` | 523, 428, 449, 876 | 998, 1,000, 1,000, 1,000 |

**Wrong guesses.** I expected the node's queue to suffice, but the clients' processors were as full as the nodes'. Limiting the dials only until a client's first answer gave 11 s and 3 evictions in one run,
since the next suspicion dialled everything.

**Not built.** A longer wait before the redial of a shed handshake would also delay the return to a node that was paused and then restarted.

**Cost.** After a fault, a light client uses fewer nodes for up to 21 s. If the nodes that it has dialled in both other sites are silent too, it waits 1 to 3 s for each further one.
Beyond a burst of about a hundred, a node's handshakes are limited to one processor at most.

**After that fix,** 3,000 clients on two vCPUs still did not recover, and evicted members. Those processors carried only about 2,400 even when the earlier code started them gradually: each active client wakes 40 times a second.
Nine nodes on one vCPU still stopped serving beside 3,000 new clients. A fifth of their time then went to accepting connections and parsing their first message.

**Tests.** `TestSimulatedNewClientDialsFewNodesWhileHandshakesAreLate`, `TestSimulatedNewClientOutlastsASitePlusTheNodeThatItDials`, `TestHandshakeQueueServesTheOwnSiteAndTheNewestFirst` and `TestHandshakeQueueShedsTheOldestAndTheExpired`.

## The second fix

Profiles of 3,000 clients showed half of both sides' time in handshakes after 15 s, at about 800 a second. One for each client would have ended after 4 s. There were four causes:

| Cause | Fix |
| --- | --- |
| A client finished all four of its dials, although the first answer made the others needless | It cancels a late dial once a node of the same site or of its own serves (`cancelSpareDials`). The node skips the key exchange of a connection that has been closed |
| The clients of one process ran thousands of dials at once, which timed out behind each other and were repeated | A process has 16 dials at a time to one node. The others wait, and most are canceled before they cost anything |
| Each late reply afterwards was a suspicion, and so more dials | A client whose first answer took over 1 s adds the excess, up to 2 s, to its silence limits, and dials further nodes more slowly. That falls to nothing in 30 s |
| The monitor ticked 40 times a second for one request | It stops at the second tick without work, and counts the skipped ticks at its next start |

3,000 clients in six processes on two vCPUs, and nine nodes on two others, for 24 s. Other tests took up to a third of those processors. Each line is one run, and includes the changes above it.

| Variant | Reads a second at 10 s, 15 s, 20 s | Failed reads | Evictions |
| --- | --- | --- | --- |
| Only the monitor | 315, 446, 843 | 2,163 | 1 |
| With cancellation and longer silence limits | 244, 414, 850 | 2,719 | 6 |
| **With the bound for the process** | 1,448, 2,955, 2,971 | 429 | 0 |
| **The same, as merged** | 1,373, 2,899, 2,965 | 167 | 2 |
| The same on quieter processors, with [more dials while no node is usable](bug-light-client-misses-serving-node.md) | 1,413, 2,998, 2,999 | 14 | 0 |
| The merged one without the longer silence limits | 1,490, 2,199, 2,664 | 407 | 3 |

`bench --clients 500 --rate 1500` for 15 s, with 1,500 clients and nine nodes on four vCPUs: 3,164 of 22,500 operations failed or ended unknown at `00d2e14`, and none with the fix, which served the full rate from the third second.

**Wrong guess.** I expected cancellation to suffice. Without the bound, a client process was up to 18 s behind its own timers, so it canceled too late.
The bound does nothing for clients in separate processes. Those have their own processors, and cancel in time; that was not measured with thousands.

**Not kept.** The longer silence limits at first followed any time without a usable node. An outage of the cluster would then have delayed the next failover by 2 s.

**Cost.** A light client that has waited over 1 s for its first answer, with no node refusing it, fails over up to 2 s later in the next 30 s. Hundreds of clients in one process that fail over together take turns.
Each request reads two more flags.

**Remains.** The handshakes still take 15 s on two processors, so the reads of the last clients exceed their timeout of 10 s, and a node may be evicted meanwhile.

**Tests.** `TestSimulatedClientCancelsLateDialsOnceItsSiteServes`, `TestSimulatedLateRepliesAfterASlowStartCauseNoDials`, `TestSimulatedStallAfterTheStartDelaysNoFailover`, `TestSimulatedLightClientTicksOnlyAroundItsRequests`,
`TestCanceledDialFailsItsRequestsAndTheNextDialsAgain`, `TestCanceledDialEndsTheRedials`, `TestDialsOfOneProcessToOneNodeAreBounded` and `TestHandshakeThatItsClientHasCanceledGetsNoKeyExchange`.
