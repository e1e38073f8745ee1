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

The first three clusters needed 2.2 to 2.7 cores for one write every 4 s, about 2 of them in the metadata nodes. A profile of the last one's start had 9% in handshakes, 19% in socket
writes and 14% in the replicas' packets. Under load it opened up to 210 connections a second, and went on after the load while their number stayed the same. Service returned as that ended.

**One cause.** The timeouts that [grow with the cluster](node-count.md) left out control connections and those to metadata nodes, as being few. But every node has some. After 2 s of silence
all nodes redialled a starved metadata node, and gave up each handshake after 5 s.

**Fix.** Those timeouts now grow too, except between two metadata nodes. `TestLargeClusterKeepsConnectionToStarvedMetadataNode` shows it. With 210 idle nodes, whose nine
metadata nodes were stopped for 3 s and then ran for a part of every 200 ms, in one run each:

| Running time | Dials in each 5 s, before | After | Evictions before, after |
| --- | --- | --- | --- |
| 10% | 2,403, 925, 94, 9, 99, 6 | 1,490, 233, 5, 22, 107, 242 | 2, 9 |
| 3% | 2,521, 1,236, 942, 821, 815, 965 | 1,340, 184, 200, 177, 446, 381 | 14, 2 |

**Cost.** From 100 nodes on, a node without the metadata role notices a silent metadata node's dead connection after 4 to 12 s instead of 2 s. Its requests are hedged meanwhile.

**Still open.** The loaded run was not repeated with the fix, and the evictions remain: nine nodes on one core had 11 during a preload of 366 MiB. They have no deterministic test. In the simulator 27 equally
starved members had no eviction, with exponential pauses of up to 4 s or with bursts of pauses of up to 2 s. So real starvation is unequal, and a member that alone is silent for 500 ms must go.
