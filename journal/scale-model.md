# A model of the large runs

A run on 900 nodes costs 18 core-hours a minute, so the write path needed a model that fits one machine.

## Options

| Option | Verdict |
| --- | --- |
| Real voters and one real executor pair in network namespaces with `netem`, and 22 stubs | Not built. The kernel has no `netem`, and stubs would imitate wire messages that were being rewritten |
| The simulator, with every metadata node real and a send queue for each | Kept: 120 lines, and it follows any change of `internal/replica` |

`TestScaleModel` runs 45 replicas with a site down, and offers every write of the booking rate, with its size and the
workload's keys. A node sends at most `-model.bandwidth` MB/s and `-model.packet-rate` messages a second. Reads are only
packets in the executors' send queues.

```sh
go test ./internal/simulation -run ScaleModel -v -args -model.rate 200000 -model.duration 4s -model.failover 10s
```

## Against the measurements

One seed each. The bandwidth is the one fitted parameter: 75 MB/s was chosen near the demand of the first run, and 130 MB/s
after seeing the later one. The VMs' links measure 50-190 MB/s.

| Case | Model | Virtual machines |
| --- | --- | --- |
| 200,000 operations/s before `8fa6a9b`, 75 MB/s: commit p50 / p99, ms | 98 / 164 | 98 / 228 |
| The same after a leader is killed | Collapse: 35-87% commit in each of seconds 3-10, p50 3 s, no lease for 8-41% of the time | Collapse for the remaining 30 s |
| The same with `8fa6a9b` | No rejection, leases for 99% of the time, p50 164 ms after 10 s | Not run at this rate |
| 400,000 operations/s, 130 MB/s: commit p50 / p99, ms | 130-278 / 187-452 | 182-226 / 391-458 |
| The peak with 16-byte values: commit p50 / p99, ms | 71 / 92, and 32 MB/s at the busiest voter | See peak-run.md |

For the rows before `8fa6a9b`, the model was copied onto its parent, with hedges that carry their values as they then did.

## What it cannot see

- **CPU time.** It passed the peak with the code that saturated at 105,000 commits/s on real executors (peak-run.md).
- **The read path.** Clients, homes and routers are not in it, nor are the two hops that they add to a commit.
- **The host.** The VMs lost 0.3 vCPUs each to other guests on average, and some 1.5 or more.
- **Compression,** so it overstates the bytes of small values: a relay voter sent 13 MB/s at two thirds of the peak's writes.
- **Conditions and destaging.** Its transactions are blind writes, and the inline budget is never reached.

Values now leave the log under load (packs.md). `-model.max-log-rate 1000000000000` keeps them in it, as in the table above.

It is a model of the voters' links, then, and a good one. A simulated second takes 6 s at 200,000 operations/s and about
25 s at the peak, and all disks are in memory: 15 s of booking values take 13 GB.
