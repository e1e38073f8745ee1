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

**Remains.** 3,000 clients on two vCPUs still do not recover, and evict members. Those processors carried only about 2,400 even when the earlier code started them gradually: each active client wakes 40 times a second.
Nine nodes on one vCPU still stop serving beside 3,000 new clients. A fifth of their time then goes to accepting connections and parsing their first message.

**Tests.** `TestSimulatedNewClientDialsFewNodesWhileHandshakesAreLate`, `TestSimulatedNewClientOutlastsASitePlusTheNodeThatItDials`, `TestHandshakeQueueServesTheOwnSiteAndTheNewestFirst` and `TestHandshakeQueueShedsTheOldestAndTheExpired`.
