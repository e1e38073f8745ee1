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
