# Baseline

Later versions are measured against commit `9b82981b890556686b62c8b120f540fcc2abc2bd`, tagged `baseline`. It runs
`booking.yaml` through the client and through the mount, and it already
commits in one round trip. It lacks one later fix, the flush of a recovered store in commit-protocol.md.

Nine nodes and the generator on one 32-vCPU AMD EPYC virtual machine, one run each, no violation in any. Latencies are
p50 / p99 in ms. The highest rates inside the SLO were not searched for.

| Workload | Offered ops/s | SLO | Warm read | Commit | Write stall | Ops per cluster CPU second |
| --- | --- | --- | --- | --- | --- | --- |
| `booking.yaml`, client | 10,000 | met | 0.68 / 2.66 | 40.6 / 51.5 | 841 ms | 1,180 |
| `booking.yaml`, mount | 5,000 | missed | 3.15 / 6.39 | 42.5 / 52.8 | 808 ms | 389 |

These shorter runs are from `b4029a9`, shortly before, with a 3 ms batch interval:

| Workload | Offered ops/s | SLO | Read | Commit | Ops per cluster CPU second |
| --- | --- | --- | --- | --- | --- |
| `booking.yaml`, client, on a host short of CPU | 40,000 | missed | 3.5 / 80 warm | 49 / 148 | 2,790 |
| `peer-mix.yaml` | 50,000 | missed | 1.4 / 24 warm | 45 / 144 | 3,070 |
| `one-seat-map.yaml`, 7,014 bookings/s | 28,000 | met | 21 / 29 contended | 44 / 51 | 1,690 |

Work per core is far from the goal of five times etcd's. The two stores have not been compared in one run.

## What failed on the way

- **Calls hung on the mount of a dead site.** On an overloaded 8-vCPU machine 901 operations had not returned after 70 s.
  Each call waited for its whole 10 s timeout, and the kernel runs creates in one directory one after another. The client
  now fails at once when an outage has outlasted the timeout, and the same run then accounted for every operation.
- **Two mount runs at `b4029a9`**, at 10,000 and 20,000 operations/s, were stopped at a 120 s limit without a report.
  They have not been repeated.

## Power loss

Six writers stored 500-byte and 200 kB objects through all three sites of a cluster on one virtual machine, whose
unsynced writes were then dropped with every process. After the restart all 783 acknowledged objects were intact. This
was one trial, and no single site has lost power.
