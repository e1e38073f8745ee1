# A commit on 900 nodes, hop by hop

## Problem

With a site down, a commit took 215 ms at the median on [900 nodes](time-at-full-size.md), against a round trip of 30 ms. The target is a p50 of 80 ms and a p99 of 130. **Both are missed, in the model too.**

Model figures are from `TestScaleModel`, one seed each. They are times at the coordinator, so they omit a client's four hops, and the model has no CPU time.

```sh
go test ./internal/test/simulation -run ScaleModel -v -args -model.rate 1620000 -model.nodes 27 -model.bandwidth 200 \
    -model.voter-bandwidth 200 -model.pack-interval 0 -model.cache-lease 24ms -model.warmup 2500ms -model.warmup-share 0.08 -model.duration 2s
```

## The steps

A hop inside a site takes 1.5 ms, and the queue of its sender's tunnel.

| Step | Timers, syncs and hops | Stage | 900 nodes, ms | Model, ms |
| --- | --- | --- | --- | --- |
| Client, home, coordinator, and back | Four hops, each of which may linger for 16 ms with the reads of its connection | | About 35, as a read | |
| The pack closes | 8-32 ms, until it has 64 KiB | In none | 12-16, by calculation | 8-16 |
| The pack is stored | A hop to the delegate, the WAN, two syncs on the slowest of four holders, and back | `pack` | 70 | About 36 |
| It is ordered and executed | A hop to the leader, its grid of 8 ms, the WAN, two hops, a sync. The notices and verdicts return with the rounds' packets | `execution` | 65 | 61 |
| It is stable | In parallel with the notices: a hop to each executor, **a cache lease of 24 ms,** two hops, the WAN, two hops | `stability` | 35 | 24 |

The receipts are the longer path, so faster notices or verdicts would only move time from `execution` to `stability`. A round has a thousand writes, and some holder of one of their keys is always late,
so every round waits for a whole cache lease. The new stages `receipt` and `gate_lease` show that wait and its bound.

## Changes

| Change | Gain by itself |
| --- | --- |
| The coordinator sends a pack's copies itself, up to 6 MiB/s of packs and once it has its connections | Two hops and two queues of a full machine. Not measured by itself: loopback has neither, and the model's block store is its own |
| A group of holders is judged by all of its delay, not by what exceeds twice the lowest latency | 41.3 / 92 to 39.5 / 88 ms at p50 / p99, for the selection alone with invented latencies of holders |
| The best of eight groups instead of four | Another 3 ms at p99 there |
| [Slow relays](slow-relays.md), and [steps of the rate](steps-of-the-write-rate.md) | There |

`packs.md` had moved the copies to a delegate, for 24 coordinators on links of 75 MB/s. With 48 on links of 200 MB/s, each sends 17 MB/s. The limit is a rate and not the bytes in flight, because a lost site
stalls all packs, and would then send them to delegates that have no connections.

| Settings, 120,000 writes/s | Model p50 / p99, ms | Busiest voter, MB/s |
| --- | --- | --- |
| `voter_bandwidth: 200MiB` | 139 / 165-171 | 77-123 |
| The same with `batch_interval: 4ms`, before the changes | 136 / 158, against 141 / 165 | |
| **`voter_bandwidth: 300MiB`, `max_log_rate: 16MiB`, `pack_interval: 10ms`** | **123 / 135** | 72 |

The shorter interval doubles the files of the packs, so it is not the default.

### Real processes

108 nodes on one machine with 32 vCPUs, 54 of them with the metadata role, three sites, and the disks in memory. `booking.yaml` had a tenth of its keys, `max_log_rate: 1MiB` and `pack_interval: 32ms`. One voter and
two other nodes of each site were stopped for 60% of the time, up to 80 ms at once. `6af3a96` and `159419d` alternated. The latter has all these changes but the handover of a slow root, and a few to other parts. No run had a violation.

| Commit p50 / p99, ms | Before | After |
| --- | --- | --- |
| 20,000 operations/s | 111 / 216, 105 / 219, 102 / 196 | 100 / 166, 99 / 172, 100 / 175 |
| 40,000, where the host withheld between 1 and 268 CPU seconds of a run | 175 / 312 (void), 392 / 1,404 (void), 118 / 210 | 118 / 196, 177 / 489 (void), 107 / 172 |

On separate machines, with a site down, six executors a site and 12,000-13,000 commits a second, `pack`, `execution` and `stability` took 46, 54 and 18 ms before, and 42, 47 and 17 after, with `pack_interval: 12ms`.
That is one run each, on different layouts, and the later hosts withheld less, so it shows no more than that nothing got worse.

## What stands in the way

In the model's 123 ms, the WAN takes 60 in two round trips, the cache lease 21, the pack's interval and the grid 9, and the hops, syncs and send queues inside the sites the rest.

| Option | Assessment |
| --- | --- |
| Keep the median commit inline | The smaller half of the commits is about 63 MB/s, and a voter sends that 2.5 times. Those links saturated there |
| Store and order at once | [It collapsed](packs.md), since one late pack stops its partitions |
| Order a pack's transactions in the other site | About 15 ms by calculation, and a new message. Not built |
| Announce a pack's keys while it is stored, so that their leases end meanwhile | About 21 ms, but only if no transaction of a round is inline. It needs a new kind of entry. Not built |
| `cache_coherence: validate` | The same 21 ms, for a lookup on every read |
| Let the leases' 24 ms overlap the receipt's return | The receiver would need a lower bound on the one-way delay, and I5 gives none |
| Hold inline transactions for the next pack's packet while rounds are late | A quarter fewer packets to the leaders in the model, and the same latency. Dropped |
