# Requests that were sent to a silent voter

## Problem

With [short leases](short-leases.md) a silent voter stalled writes for 85 to 106 ms, but the slowest commit took 235 to 316 ms.
The rest belonged to the requests that the voter itself held:

| Sender | Left the voter after |
| --- | --- |
| A client | 150 to 175 ms: six ticks without a reply |
| The router of a node without the metadata role | 100 ms for a lookup, and **700 ms** for a commit. Nine-node runs have no such router, so I found that by reading |
| A client of a voter that is cut off from the other nodes only | Up to 220 ms, when the voter had suspected all eight others in turn |

A killed voter was no faster than a paused one. I infer that its sockets close only after the kernel has freed its memory.

## Options

| Option | Verdict |
| --- | --- |
| Three ticks for commits too, as for a home that has only reads | Not built. A fixed 75 ms is inside the scheduling delays of a busy node, and each false suspicion appends its commits again |
| Nodes push their suspicions to all clients | Not built. A node has thousands of clients, most of which have nothing at the voter |
| The suspects ride on every reply | Not built. It costs every request a field, and a light client gets no reply in time |
| **A sender that finds a voter silent for 50 ms asks a sibling** | Chosen. The sibling's timeouts already adapt to load, and nothing is sent without a silence |

The sender leaves only if both agree, because a voter that is cut off suspects all others. A client asks with its ordinary probe, and a
router with a heartbeat. The answer only moves requests, which carry their IDs, so no rule of safety depends on it.

A voter now refuses once it suspects both siblings and has heard no other voter for 75 ms, a renewal period and an answer's allowance.

## Results

Each change alone, in virtual time. The slowest call of a modeled client or router, whose commits take 45 ms and whose sibling suspects after 60 ms:

| | Before | After |
| --- | --- | --- |
| Client | 161-200 ms | 111-126 ms |
| Router without a replica, during a pause of 400 ms | 439-444 ms | 105-131 ms |
| The limit that the test puts on a cut-off voter's refusal | 220 ms | 120 ms |

Real processes on 32 vCPUs, with all three changes: the slowest commit in ms, under the traffic of `booking-faults.yaml`. Each figure is one run.

| The voter | Mounts at 20,000/s, before | After | Go client at 50,000/s, before | After |
| --- | --- | --- | --- | --- |
| Leads nothing, and is paused | 245 | 198, 191 | 256 | 185 |
| Leads nothing, and is killed | 208 | 183, 186 | 265 | 168 |
| Leads, and is paused | 258 | 204, 261 | 269 | 254 |
| Leads, and is cut off from the other nodes | 258 | 241, 260 | 250 | 238 |

The host withheld 118 CPU seconds from the second run through mounts. In these runs a client left 50 to 100 ms after the fault, by the phase of its ticks. One with
32 reads at the voter now asks from the first silent tick on, every 8 ms. That gave 107-110 ms in the model. One run with it, at 15,000/s on 10 vCPUs, had 177, 194, 247 and 230 ms
in the four rows, so a leader still misses the target of 200.

**The floor** for a leader is about 180 ms, and the simulator has 145 to 209 ms without any client. A commit that began 45 ms before the fault
waits for the suspicion (55 ms), its way to another site (10-15), the votes (20-30), and the new leader's first commit and receipts (45).
A voter that is cut off but still answers its clients adds the time until it refuses, and the commit then runs again from the start.
