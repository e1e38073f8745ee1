# Relaying a cut link

## Problem

Every member of the roster must hear every other. So when only the link between two sites was cut, one of them was evicted
for as long as the cut lasted, although the third site reached both. Its mounts failed over, and took 1.5 s for a read and up to 14 s for a commit.

## Where to relay

| Option | Result |
| --- | --- |
| Forward receipts, leases and Raft messages inside their protocols | Not built. Each would need routing and its own argument of safety, and blocks and lookups would still be cut |
| Multiplex tunnels over the existing connections to the third site | Not built. It saves three round trips to the relay, but needs flow control for each tunnel, and would queue leases behind blocks |
| **A TCP connection to the relay for each relayed one, with TLS from end to end** | Chosen. To the protocols it is a reconnection and a longer delay, which they already allow. TCP gives back pressure |

The request is the TLS server name of an ordinary handshake, so it costs no round trip and no new frame. The outer session only
authenticates the dialler, and is then discarded, so nothing is encrypted twice. The relay takes the address from its own map.
Nodes relay only from cluster version 5, so none has to ask what a peer supports.

## When to relay

A false change closes every connection to a site, and handshakes are what sustains an overload ([node-count.md](node-count.md)).

| Option | Result |
| --- | --- |
| Relay a connection that has been closed as silent | Not built. That takes 2 s, the whole budget |
| Decide for each pair of nodes | Not built. Every node would dial through a relay to any node that pauses |
| Race a ping through the relay against a direct one | Not built. When a paused site resumes, or under starvation, either can win |
| **A missed ping starts a check: the third site opens a TCP connection to a node, and then this node fails to open one to any of three** | Chosen |

The kernel answers a TCP connection, so the check does not depend on the load of the far process, and a paused site is never relayed.
The order matters: with the direct attempt first, a site that returned between the two would look like a cut link. The timeout is counted in
ticks, because a pause of the checking process must not fail it. The pings cost each node 20 calls a second, or 7 without the metadata role.

Each node decides alone. An accepted relayed connection could make its receiver relay too, but then one node with a broken route would move a whole site.

## The return

The direct path must accept connections for 2 s, and for twice as long after each failure that follows within a minute. Closing
the relayed connections would fail their calls, and merely switching would let messages on the shorter path pass those on the longer. So the new connection
queues until a ping on the old one has returned, and the old one stays open for its pending calls. That delays each connection once by a round trip of the detour.

## A site that stops

The first version asked the third site only before the direct attempt, and left the detour only when the direct path worked. On 91 machines
a site was killed soon after an overloaded start. 23 nodes had begun to relay to it within one second, and none ever stopped. Each redial was a TLS
handshake with a relay, and voters spent 10-12% of their CPU on those. The logs do not show whether the kill or the overload started the relaying.
The kill can: a dying process is silent before its listener closes. I had considered only a site that returns during the check, and the test stopped a site at once.

| Change | Test |
| --- | --- |
| The third site is asked again after the direct attempt, which adds one round trip of the detour to the detection | `TestSiteThatStopsDuringTheCheckIsNotRelayed` |
| A silent detour is left when the third site cannot connect either | `TestRelayEndsWhenTheSiteStops` |
| A redial first asks a relay, over an existing connection, whether it can connect to the node | `TestRedialsOfALostNodeOpenNoTunnels` |

Never relaying after a refused connection would be simpler, but a firewall can cut a link that way, and a loss of power refuses nothing.
The measurements below precede these changes.

## Injected faults

The two ends delay a relayed frame by both hops, and hold it if either is cut. The dialler names its relay in the inner handshake for that purpose.
Unlike direct handshakes, relayed ones and the checks wait for their round trips, because those are most of the time to recover.

## Measurements

Round trips are 20, 30 and 40 ms, and the link of 20 ms is cut, so the detour takes 70 ms.

With nine processes on four shared vCPUs, the six nodes chose the relay 0.30 to 0.45 s after the cut. The handshakes take another 0.3 s,
so site 1 was still evicted at 0.5 s, and it rejoined at 2.0 s, after its probation. Its nodes meanwhile passed requests to the other
sites, and none failed. To prevent that eviction the relayed connections would have to exist before the cut, which was not built.

Booking traffic through mounts at 7,500 operations/s, 30 nodes on one quiet machine with 32 vCPUs, a cut of 14 s, and three
alternated runs of bccea1c and cd5297f. No run had a wrong answer.

| | Before | After |
| --- | --- | --- |
| Failed or unknown calls from the cut until after its end | 905-1,931 | 0 |
| Slowest commit | 8.8-11.9 s | 1.4-1.6 s, in the first second |
| Back in the SLO | 16-17 s, after the cut had ended | 2.5-2.65 s |
| Commit p99 of each second, from 3 s after the cut | Up to 11.9 s | 81-96 ms |
| Commit p99 of the third second | 0.7-9.2 s | 120-342 ms |
| Back in the SLO after the cut's end | 2.0-3.0 s | At once. The slowest commit of the change takes 156 ms |

The aim of a p99 under 130 ms after 2 s is missed by about 0.6 s. The one eviction causes that: the evicted site's mounts read from
another site until it rejoins, and then work off their queues.

## Open

The same runs then cut off site 2 for 8 s.

- Its return is unchanged: commits take up to 2.5-2.7 s, and the SLO is met again after 2.6-2.8 s. The slowest commit falls by a second each
  second, as in a queue that is released at one moment. That fits mounts that read from another site during the probation, but it was not confirmed.
- Its loss missed the SLO for 1.15-1.25 s in each run with the relay, and for 0.42-0.44 s without. In the second after the stall, read p99 was 24-35 ms instead
  of 3. The write stall was about the same, at 430-465 ms against 421-445. The cause is unknown. The two builds also differ in the state
  that the earlier cut leaves, so a run with the site's loss alone would tell whether the link checks are responsible.

[returning-site.md](returning-site.md) has the causes of both.
