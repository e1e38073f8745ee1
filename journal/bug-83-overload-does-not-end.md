# Overload does not end (open)

**Found by** earlier benchmark runs: overload.md, scale-runs.md and node-count.md.

One run each, on a shared machine, with half reads and half writes of 1 KiB through the Go client. The generator fell behind in each, so the rates are only what it was asked for.

| Cluster | Load | Result |
| --- | --- | --- |
| 9 nodes on 3 cores | 60,000/s for 28 s. A site is killed, and then the leader of three groups | Commits in every second. No failure from the second second after the load fell |
| 9 nodes on 2 cores | 30,000/s for 30 s | One eviction. No failure from the second second after the load fell |
| 240 nodes on 5 cores, just started | 15,000/s for 30 s | 19 evictions. Requests completed again 15 s after the load fell |
| 300 nodes on 8 cores, just started | The same | **Not recovered.** Nothing succeeded from 10 s after the load fell, and the audit read nothing in the next 60 s. The host had about 2,000 runnable threads |

The last row reproduces it, with `dev up --nodes-per-site 100 --metadata-nodes-per-site 9 --memory-limit 128MiB` under `taskset`. No answer was wrong. Throughput
kept falling after the load had, so something feeds itself; connections that time out and are dialed again are a guess. No profile was taken, no fix was tried, and
there is no deterministic test, since the simulator models neither CPU time nor connections.

The simulated loss of a leader near the bandwidth limit is [fixed](leader-window.md#the-seeds-that-failed).

## A second attempt

One run each, on 5 cores of a shared machine, with 27 metadata nodes and 15,000 operations/s for 30 s.

| Cluster | Result |
| --- | --- |
| 240 nodes; 300 nodes; 300 nodes at 7b03bd1 | No eviction. The audit passed within about 10 s of the end of the load |
| 210 nodes, while the host took about 40% of the cores | 54 evictions in a start of 206 s, with no load. With all nodes then at one priority, the preload failed, and writes succeeded again about 25 s after it. Evictions went on, to 79 |

The first three clusters needed 2.3 to 2.7 cores for one write every 4 s, about 2 of them in the metadata nodes. The last had about 3.3, and opened almost no
connections for 28 s while evictions continued. A profile of its start had 9% in handshakes, 19% in socket writes and 14% in the replicas' packets. Of 103 decisions to evict, 96 were
for silence. So the guess about redials is not confirmed. It seems rather that the fixed cost of the rounds and heartbeats is near the capacity, and that the tolerance, which
follows the five fastest voters, does not cover the slowest of 27 members. No fix was tried, and there is still no deterministic test.
