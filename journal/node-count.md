# What grows faster than the node count

Before this work no cluster had more than a few dozen nodes. The method was to start 9, 30, 90, 300 and 900 processes
with nine metadata nodes on one 8-vCPU VM (AMD EPYC, 32 GiB), measure them idle, kill a site and start it again; then to
put 300 processes under load on nine 4-vCPU VMs. Each figure is from one run.

## Idle, on one machine

| Processes | 9 | 30 | 90 | 300 | 900 |
| --- | --- | --- | --- | --- | --- |
| Start at dc2847b, s | 1.0 | 1.2 | 2.4 | 11.2 | not within 180 |
| Start afterwards, s | 1.0 | 1.3 | 1.9 | 4.5 | 26.6 |
| Idle cores of the nine metadata nodes, before | 0.58 | 0.63 | 0.64 | 0.87 | |
| and afterwards | 0.32 | 0.38 | 0.42 | 0.42 | 0.72 |
| Idle millicores of each other node, before | | 3.8 | 3.5 | 3.8 | |
| and afterwards | | 3.3 | 2.4 | 1.8 | 1.8 |
| Loopback MB/s in the 8 s after a site is killed, before | 0.22 | 0.30 | 0.67 | 4.25 | |
| and afterwards | 0.22 | 0.29 | 0.44 | 1.45 | 4.38 |

The steady state was already linear. Nodes without the metadata role send one heartbeat to one metadata node, take no part
in leases or watermarks, and open connections on demand. Everything that broke was a burst that fed itself.

## 900 processes did not start

A node that did not serve tried every metadata node each 50 ms, and redialled each failed one every 100 ms. The metadata
nodes got a 900th of the machine each, no handshake finished within its 5 s, and the load average stayed near 1,000.

| Change, cumulative | Start of 900 | Return of 300 |
| --- | --- | --- |
| None | never | |
| One paced probe at a time, about 1,000 a second in the whole cluster; map deltas | 128 s | collapsed again |
| A floor of 2 ms per node under the redial interval; a slower wait for the first heartbeat | 37.5 s | 32 s, with about 25 evictions of surviving members |
| `dev up` runs the other nodes at nice 19 with one P, above 8 nodes per core | 26.6 s | 6.8 s |

I expected the first change to be enough. It was not, because each failed probe left a background redial behind. The last
change only repairs an artifact of sharing one machine. What remains is 0.18 CPU seconds to start a process, of which
parsing the list of 900 members is 15 ms.

The map was JSON, encoded whole for each node that asked: 100 KB times 900 for each version. Now a metadata node encodes
one delta per base version. At 300 nodes that cut the traffic after a site's loss from 4.25 to 1.47 MB/s. A site that goes
down still changes 300 entries for 600 receivers, so that burst is quadratic with a small constant.

## Bulk writes from 36 clients made no progress

With 300 nodes, the preload sent 60 to 210 MB/s from every VM for a minute and then failed. A metadata node admits 4 MiB of
transactions, but rejects one only after receiving it, and each of 300 nodes forwarded every retry. The links stayed full,
heartbeats were late, and the roster was evicted again and again.

| Change, cumulative | Preload of 202 MiB |
| --- | --- |
| None | failed after 60 s |
| A node that sent a large transaction in vain refuses large ones for size x nodes / 16 MiB/s | 48.6 s, still with evictions |
| `bench` shares a 6 MiB window among its generators, instead of 24 MiB each | 11.9 s |

So the product now makes progress under that overload, but not cleanly: the admitted bytes alone, 36 MiB times eight
copies, are seconds of queue on links of 50 to 190 MB/s, and on these VMs all connections between two machines share one
tunnel, which defeats the separate connection for heartbeats.

## The first traffic on 300 nodes took the cluster down

Reads go to a key's home in the site, so every node soon dials every other. A handshake costs about 2 ms at each end. At
0.1 cores a node, 10,000 operations/s started so many that none finished within 5 s (3,568 logged), slow reads were hedged
to other sites, which dialled more, and the CPU stayed full after the load had ended.

With at most eight dials per site at once, apart from those to metadata nodes, the same cluster went
from 1,000 to 20,000 operations/s without a failed operation. That run also raised the rate in steps, so it does not
isolate the change. Connections in a site remain quadratic: each node had 260 descriptors and 75 MiB at 3 x 100. Dialling
all neighbors at start was rejected, because an idle cluster would pay that too.

## 900 nodes under load did not recover

The next rehearsal had 900 nodes, 45 of them metadata nodes, on 18 8-vCPU VMs: 0.11 cores for each other node. The rate
rose from 1,000 to 50,000 operations/s, and then the audit read every key.

| Change, cumulative | Result |
| --- | --- |
| None | About 100 evictions in the first 20 s, with no load. From 20,000 operations/s on, 37,000 handshakes timed out. The audit failed, and minutes after the load the CPUs were still full |
| The map is compressed, and a random few peers send it to an outdated one. Suspected peers are pinged less often the more there are. Four first dials and two redials per site | 7 evictions in the whole run. The audit still failed, and the CPUs were still full 25 s after it |
| Above 100 nodes, the timeouts for a silent connection or handshake between such nodes grow, up to six times. The generators share 1,024 audit reads per site instead of 256 each | No handshake timed out and no operation failed, through the loss of a site and a node. The audit passed |

The first failure was the control state: 130 KB, which each of 44 peers sent at each heartbeat to every node that seemed
outdated. One VM sent 120 MB/s. That delayed heartbeats, and each eviction was a new version.

The second was a loop. A starved node answered nothing for 2 s, so its peers closed their connections and dialled again,
and their handshakes starved it. A profile taken after the load had 57% in handshakes and 13% in pings. The last step changed
the audit as well as the product, so it does not show that the product recovers from the earlier audit's 27,000
concurrent cold reads.

The bound on dials had a cost that I had not foreseen: the first `status` queued 900 dials, timed out, and reported 293
healthy nodes as silent. Status calls now use control connections, which take no slot.

## Idle CPU of nine nodes

It is all wakeups, about 150 µs each on a VM, and hardly any protocol work. On the shared 32-vCPU machine, run side by side:

| Change, cumulative | Millicores | Context switches/s |
| --- | --- | --- |
| dc2847b | 485 | 9,700 |
| Event-driven rounds (relay-tree.md) | 297-324 | 4,280 |
| Connection probes on one timer grid | 283-311 | 4,050 |
| The router polls its own replica every 150 ms instead of 50 | 270-283 | 3,550 |

Later changes by others brought the median on quiet VMs to 0.30 cores, so the target of 0.3 is met with no margin.

Putting all heartbeats on one grid of log time, so that packets arrive together, gained nothing (328-353 against 330-358).
