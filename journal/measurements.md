# Measurements of earlier commits

The manual had figures from many commits on most of its pages, so they could not be compared with each other. It now has
one commit's figures, in [performance](../docs/performance.md). This file keeps the others, with their methods, as the manual
gave them at `71639a7`. Where a figure names no commit, `git blame 71639a7 -- docs/PAGE.md` gives the commit that recorded it,
and the measured build is no newer than that.

## Throughput and latency (performance.md)

Unless a row says otherwise, nine nodes and the load generator share one virtual machine with 32 AMD EPYC vCPUs, on a host
with other tenants. Targets, Rooflines, Other operations and the plots are of the
earlier commit `999a643`.
Nodes use mutual TLS and fsync, and run as root. Injected round trips of 20, 30 and 40 ms measured at most 1.2 ms more, and
2.4 ms more at 300,000 operations/s. A range covers three runs. Every `bench` run was checked, without a violation.
Benchmark defines the latency classes and the SLO.

`scripts/figures.sh DIR 'MEASUREMENT'` runs each command below, and `scripts/figures.sh DIR` runs the main ones and draws the plots.
The machine's memory had been written once beforehand, because a hypervisor that backs pages lazily can double the CPU time of
a first run. The rates need steady processors: a host that withholds a quarter of the CPU time misses the SLO widely.

### Booking traffic with a site down

Command: `run booking RATE --interface INTERFACE --warmup 4s --duration 22s`, on `e101ee2`, with a new seed for each run and
`/dev/fuse`. Site 1 is killed after 10 s. `mount-preload` needs its own build. These runs are shorter than the workload's default.

In the first of the three rounds the host withheld 210 CPU seconds, and every interface missed the SLO. Through `mount-preload`,
writes then did not resume before the run ended. The ranges are of the other two rounds.

| | `mount` | `mount-preload` | `mount-direct` | `sdk` |
| --- | --- | --- | --- | --- |
| **Operations/s** | **32,000** | **60,000** | **70,000** | **180,000** |
| Runs inside the SLO | **0 of 3** | 1 of 3 | 2 of 3 | 2 of 3 |
| Target, all **missed** | 40,000 | 100,000 | 120,000 | |
| Write stall, ms | 439-460 | 439-448 | 424-453 | 440-441 |
| Failed or unknown | 46-47 | 68-71 | 107-108 | 0 |
| Warm read p50 / p99, ms | 0.8 / 3.9-5.2 | 0.25 / 4.2-4.6 | 0.2 / 3.8-4.7 | 0.17 / 2.3-2.4 |
| Commit p50 / p99, ms | 44-45 / 88-111 | 43-44 / 70-84 | 43-44 / 55-59 | 43 / 54-55 |
| Operations per cluster CPU second, mounts included | 1,900 | 3,700 | 4,350 | 12,800-12,900 |

Single runs of the preceding commit, `edd4a53`:

| Interface | Operations/s | SLO | Warm read and commit p99, ms |
| --- | --- | --- | --- |
| `mount` | 28,000 | Met | 3.7, 55. `2ecec51` missed just before it on a busier host, with 5.8, 151 and the same CPU time |
| `mount` | 32,000 | Met | 3.9, 64 |
| `mount` over io_uring (target 70,000) | 32,000 | Met | 4.6, 65 |
| `mount-preload` | 70,000 | Missed | 5.8, 81 |
| `mount-direct` | 90,000 | Missed | 44, 175 |

The client's cache answers about 70% of the Go client's reads. The benchmark has one client per site,
which is that cache's best case. The generator also has enough memory not to collect garbage during a run; an application's
collections add to its latency.

### Targets

The `peer-mix` commands also take `--warmup 7s --duration 8s`.

| Measure | Result | Target | Command |
| --- | --- | --- | --- |
| Operations per cluster CPU second, round trips of 30 ms | 28,700-30,000 at 300,000/s inside the SLO; 340,000/s missed it. etcd 3.7.5 at its peak of 40,000/s: 4,800-5,200. Ratio 5.8-6.0 in the two runs that were paired with etcd | 5 times etcd | `etcd peer-mix --rate 300000 --etcd-rate 40000 --rtt 30ms` |
| Commit in those runs, p50 / p99 | 39.8-40.5 / 48-49 ms. etcd: p50 34-37 ms at the leader, 67-71 elsewhere | 40 / 60 ms: p50 **missed** in 1 of 3, at this peak rate | The same |
| Warm read at half of the peak of 340,000/s, p50 / p99 | 0.15-0.17 / 1.7-2.4 ms. etcd at its peak: 92-99 / 155-174 ms | 0.2 / 2 ms: p99 **missed** in 2 of 3 | `run peer-mix 170000` |
| Commit at that rate | p50 42, 47-48 and 47-48 ms by site; p99 51-56 ms | 50 / 70 ms | The same |
| Read of a key that is being written, p50 | 15.7-16.2 ms | 25 ms | The same |
| Whole booking above its commit, p50 | 1.2-1.4 ms; through the mount 2.9-3.2 ms | 2 ms: **missed** through the mount | Booking, above |
| Bookings/s on one seat map | 10,000 inside the SLO | 5,000 | `run one-seat-map 40000 --warmup 2s --duration 6s` |
| The same on etcd, single runs | 22 by compare-and-swap, measured earlier. With one key per seat it carries 365 in 119 ms, and saturates at about 570, when reads of the map take 2 s | | `etcd one-seat-map --etcd-rate 200`; `--key-per-seat --etcd-rate 1500` and `3000` |
| Mount: open, read, close of a hot 4 KiB file, against an in-memory FUSE file system | 1 thread: 6,300-8,100/s, 60-77%. 16 threads: 55,000-64,000/s, 191-258% | 80%: **missed** at 1 thread | `fuse -repeats 1` |
| The same, three directories deep | 46-48% and 134-175% | | `fuse -repeats 1 -depth 3 -large=false` |
| Mount: create, write, fsync, close | 40-41 ms, against 38-41 ms through the client | One commit | `operations` |
| Write of 1 GiB through the client | 503-516 MB/s, 97-120% of a third of the disk's 1,260-1,590 MB/s | 70% | `operations`, `disk` |
| Its second read, into one buffer | 1,510-1,920 MB/s, 51-60% of one plain loopback connection | 70%: **missed** | `operations`, `loopback` |
| Its third and later reads, on `2f2e68e` | 2,470-3,050 MB/s in eight reads. Loopback varied from 2,460 to 3,980 MB/s in those minutes | 70%: 97% at the medians | `tierstore get KEY > /dev/null`, `loopback` |
| 256 MiB through the mount | Write 353-419 MB/s, 75-100% of a third of the disk. Read 1,440-1,870 MB/s, 66-78% of FUSE | 70%: reads **missed** in 1 of 3 | `fuse -repeats 1` |
| Idle cluster | 0.22-0.27 cores, 504 MiB | 0.3 cores, 1 GiB | `idle` |

The ratio to etcd depends on the rate, because about 2.5 cores are a fixed cost: 4,000 operations per CPU second at 10,000/s,
11,000 at 60,000/s, 20,000-22,000 at 170,000/s, 28,000 at 260,000/s and 33,000 at 340,000/s. The client's cache answers about 40%
of these reads. The plot has one run of 5 or 8 s at each rate, with round trips of 20, 30 and 40 ms.

JuiceFS 1.3.4 on etcd 3.7.5 and an earlier commit of tierstore, alternately on 8 vCPUs, p50 in ms at sites 0, 1 and 2:

| | tierstore | JuiceFS |
| --- | --- | --- |
| Open, read, close | 0.19-0.30 | 22-23, 43-45, 54-55 |
| Create, write, fsync, close | 40, 45-48, 44-48 | 115-119, 218-234, 268-309 |

### Rooflines

| | Limit | Measured | What fills the gap |
| --- | --- | --- | --- |
| Commit latency | One round trip to the farthest site: 30, 40, 40 ms | 42, 47, 47 ms | A commit waits for the other sites' batches too, so for the 40 ms link; the 4 ms batch interval; one fsync |
| Read from the client's cache | A table lookup and one copy | 0.16 ms in `bench` | The generator's timer, its bursts and the handoff to a worker |
| Read at a node | 0.1 ms, a loopback round trip between two cores | 0.4 ms at 10,000/s, 0.8 ms at 170,000/s | The same, and three wakeups; under load, up to 1 ms of write coalescing |
| CPU per operation of `peer-mix.yaml` | About 9 µs: 2 for a pipelined, encrypted frame, and a write's 6 executor copies of 15 µs shared among 13.5 operations | About 13 µs for each further operation above 170,000/s | System calls, and the Go scheduler's wakeups |
| Booking through the mount | 6.5 FUSE messages per operation, about 40 µs each | About 490 µs of CPU | The kernel may cache no name, and it creates the files of one directory one at a time |

The setting `huge_pages` was off.

### Overload

The nine nodes, with their mounts and S3 endpoints, are confined to 4 vCPUs unless a row says otherwise, and each process to 1 GiB. The load is
half of CAPACITY, then 1, 3, 10 and 30 times RATE for 6 or 7 s each, then half of CAPACITY for 12 s. Command: `overload CLUSTER_CPUS
GENERATOR_CPUS RATE 1GiB WORKLOAD INTERFACE CAPACITY`, for example `overload 0-3 4-7 550 1GiB overload s3 297`.

Capacity is the highest rate inside the SLO. `capacity`, with the first six of those arguments, searches for it and found the values in bold. The
others were not searched for. It is far below the highest throughput here, because nine nodes use two vCPUs at 175 commits/s.
Each row is one run on a machine of 8 vCPUs, or (*) on a busy one of 32, of a build near `2574a4e`. No run in the table is void.

| Workload, interface | RATE | CAPACITY | Succeeded per second at 3x | 10x | 30x | Lowest share of the peak before it | Back after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `overload` (1 KiB, half writes), `sdk` (*) | 2,500 | 300 | 7,500 | 24,800 | 48,300 | no fall | 1 s |
| The same, `mount` | 700 | **200** | 2,100 | 4,000 | 3,800 | 96% | **over 9 s** |
| The same, `s3` | 550 | **297** | 1,600 | 5,500 | 8,700 | no fall | 5 s |
| The same, `s3` | 700 | 700 | 2,100 | 7,000 | 8,900 | no fall | 9 s |
| `overload-inline` (64 KiB, all writes), `sdk` | 600 | **212** | 820 | 910 | 970 | no fall | 1 s |
| The same, `s3` (*) | 500 | 212 | 940 | 890 | 790 | 84% | 3 s |
| `overload-cold` (64 KiB, all reads), `sdk`, 2 vCPUs | 4,000 | 4,000 | 12,000 | 12,900 | 17,800 | no fall | 1 s |
| The same, `s3`, 4 vCPUs | 1,500 | 1,500 | 4,500 | 7,800 | 8,000 | no fall | 4 s |
| `overload-large` (1 MiB, 7% writes), `sdk` | 500 | 300 | 300 | 410 | 520 | **63%** | 1 s |
| The same, `sdk` (*) | 700 | 700 | 540 | 680 | 630 | 79% | **over 9 s** |
| The same, `mount` | 250 | 250 | 700 | 750 | 670 | 89% | 5 s |
| The same, `s3` | 300 | 300 | 380 | 380 | 410 | 99% | 4 s |
| The same, `s3` (*) | 450 | 450 | 370 | 420 | 470 | 97% | 9 s |

"Back after" is the start of three seconds in a row inside the SLO, or below 300 ms for 1 MiB objects. Every operation that did not
succeed failed with an explicit error. None of these runs had an election or an eviction. A node's memory peaked at 874 MiB, and a mount's at 712 MiB.

- With 1 KiB objects the mount's backlog was gone after 4 s. Five of the next eight seconds met the SLO; the others had a warm-read p99 of 5-10 ms.
- At half of the highest throughput the SLO is often missed with no overload at all. Both 1 MiB rows with (*) missed it in three of their first six
  seconds. At that load `s3` with 1 KiB or cold 64 KiB objects was not back after 9 s (`c481f26`), although its queues were gone within 4-8 s.
- In the phase with 63%, writes were 16% of the successes instead of 7%. A write of 1 MiB costs about ten reads.
- A mount or an S3 endpoint delays its callers before it refuses them. In those rows most of the excess is refused by
  the generator, which has 2,048 threads or connections per site.
- With nine nodes on 2 vCPUs, a burst of cold reads of 64 KiB evicted a node in one of six runs. A preload of such values did so once.

### Other operations

One call at a time from site 0, in ms: the median of three runs of `operations -sizes 100,1048576,67108864,1073741824`. Each cell
gives the Go client, the mount and S3. Reads are made in site 1, and the cold one directly follows the put.

| Object | 100 B | 1 MiB | 64 MiB | 1 GiB |
| --- | --- | --- | --- | --- |
| Put | 40, 40, 40 | 88, 92, 91 | 216, 214, 316 | 2,120, 1,940, 3,400 |
| Cold read | 5.0, 4.7, 5.1 | 15, 15, 15 | 83, 102, 85 | 854, 1,060, 1,120 |
| Second read | 0.3, 0.5, 0.8 | 3.6, 6.3, 4.5 | 38, 43, 51 | 620, 921, 1,130 |
| Range of 100 B | 0.3, 0.5, 1.0 | 0.2, 1.3, 1.1 | 1.0, 2.3, 1.3 | 1.0, 3.5, 2.5 |
| Append of 100 B | 39, 42, none | 40, 41, none | 39, 42, none | 48, 49, none |
| Rename | 40, 42, 82 | 39, 42, 82 | 39, 42, 81 | 40, 42, 89 |
| Delete | 40, 40, 40 | 40, 40, 40 | 40, 40, 40 | 40, 40, 41 |

| Keys in the directory | 10,000 | 100,000 |
| --- | --- | --- |
| List the first 100 | 1.3, 3.0, 3.8 | 1.3, 2.9, 4.5 |
| List all | 19, 34, 185 | 293, 412, 1,860 |
| Read and replace 100 keys in one transaction | 43, 151, none | 42, 126, none |
| Put of 100 B | 40, 40, 40 | 40, 40, 48 |

S3 has no append or transaction, and its rename is a copy and a delete. Its times include the AWS SDK's signing of uploads and
parsing of listings. Through the mount, a transaction opens each key twice.

## Faults (guarantees.md)

### Outages

```sh
tierstore bench workloads/outages.yaml
```

Site 1 fails for 7 s and returns, in each of seven ways. Benchmark defines the write stall.
The table has single faults: in the simulator, and one run each on nine real processes.

| Fault | Write stall, simulated | Measured |
| --- | --- | --- |
| A site is killed | 449-485 ms | 466 ms |
| A site is paused | 449-485 ms | 446 ms |
| A site is cut off | 433-459 ms | 463 ms |
| The site that leads the control group is killed | 525-561 ms | 563 ms |

A site that is wholly silent for 280 ms is evicted, and a single node after 500 ms. Reads of keys with no write in flight do
not wait for that. A returning node gets the log that it missed, and copies of partitions, at a limited rate.

These times assume hosts with CPU to spare. While no five of the reachable voters run on time, and for about 2 s afterwards, the cluster
stretches its timeouts by up to 5 s rather than evict one node after another.

### Power loss

`TestDeployedCluster` ran against nine virtual machines with 2 vCPUs each, with 20, 30 and 40 ms in the network, for
`-duration 200s`, on commit edd4a53. A tenth machine in site 0 ran the test and its mounts. Each cut dropped the writes that had not been synced.

| Cuts of one site | Cuts of every site | Acknowledged writes | Lost | Violations |
| --- | --- | --- | --- | --- |
| 2, one with a further node | 3 | 46,623 | 0 | 0 |

After a cut of every site, writes resumed 1.1 to 1.5 s after the processes were started, and 2.0 s when only two sites were.
Without the log's `fsync`, the same check reports 1,466 violations.

### An hour without faults

```sh
tierstore dev up --dir /tmp/cluster --detach --inline-budget 128MiB --memory-cache 64MiB --memory-limit 1GiB
tierstore bench workloads/booking.yaml --dir /tmp/cluster --interface sdk --rate 3000 --no-faults --duration 60m
```

On 8 AMD EPYC vCPUs, with commit 24c0ecb, all 10.8 million operations succeeded, with no violation, election or eviction. Samples from each
minute of the second half hour:

| Quantity | Range |
| --- | --- |
| Resident memory of the largest node | 721-752 MiB |
| Goroutines of all nine nodes | 1,642-1,715 |
| Largest log | 7-11 MB |

The hour met the SLO at every site: the p99 was 58 ms for commits and 4.4 ms for warm reads. Taken second by second, commits
exceeded their limit in 8 of the 3,600 seconds and warm reads in 742. Of those, 412 were in the quarter of the hour in which
the host withheld 0.3 vCPUs or more.

## Expensive transactions (configuration.md)

A test searches for the transaction and state of each type with the most work per cost. For a longer search, run
`go test ./internal/executor -run I10SearchFindsNoTransaction -cost.steps 100 -cost.seed 2 -cost.update`.

`scripts/figures.sh DIRECTORY 'cost SECONDS [PATTERN]'` sends those, and nine transactions near the limits, continuously with four
in flight, beside `booking.yaml` at 10,000 operations/s through the Go client without its fault. The tables give the latency of 250
small puts per second meanwhile, which have a p99 of 47-49 ms otherwise. Nine nodes of 1 GiB shared 32 AMD EPYC cores. Each table
is one run, in which no booking or put failed.

`cost 3`, with the largest node at 868 MiB:

| Worst work per cost | Applied | p99, ms |
| --- | --- | --- |
| 32 puts of 64 KiB | 114 | 63 |
| 128 patches of 64 KiB objects with 255 attributes | 292 | 55 |
| 128 deletions, appends, truncations, additions or attribute changes | 208-300 | 47-49 |
| 32 copies | 138 | 49 |
| 128 existence or byte conditions | 297-300 | 47 |

`cost 40 prefix|put-(32768|900|3500)|copy-2$`, with the largest node at 917 MiB and a booking commit p99 of 93 ms:

| Transaction | Applied | p99, ms | Slowest, ms |
| --- | --- | --- | --- |
| 2,048 prefix conditions of 4 KiB | 12 | 83 | 180 |
| 32,768 puts in new directories | 2 | 56 | 237 |
| 900 puts with keys of 250 bytes | 497 | 117 | 196 |
| 3,500 such puts | 90 | 79 | 148 |
| A copy of 262,144 extents | 4 | 105 | 272 |

Two of these miss 100 ms. The pacing of the first two rows and the last is now somewhat stricter than in that run. With all nine nodes on
8 cores, the first four rows gave 108 to 337 ms.

## Durations of maintenance (operations.md)

| Operation | Setting | Result |
| --- | --- | --- |
| Rolling restart | `tierstore bench workloads/rolling-restart.yaml`: 2,000 operations/s, round trips of 20 to 40 ms, all on one 32-vCPU machine | No failed request. Longest write stall 109 to 123 ms in three runs. While other work overloaded the machine, one run of five reached 209 ms |
| `backup`, `restore` of 54,820 files, 828 MiB | Development cluster on a busy 32-vCPU machine, under that load | 5.8 to 5.9 s; 6.5 to 6.9 s |
| `backup`, `restore` of one 1 GiB object | The same | 2.7 to 5.7 s; 2.8 to 3.4 s |
| `cluster drain` of a whole site | Nine 1-vCPU hosts and three successors, round trips of 3 ms, 2.3 GiB per site, 1,000 operations/s | 19 s in one run, with no failed request |
| Rebuilding a lost site on new hosts | The same hosts at 500 operations/s, during a backup | 42 s from their start to `status --check` in one run, with no failed request |

Backups, restores and repair compete with other traffic: commit p99 rose to 260 to 440 ms in these runs. The last two rows
were measured without the rate limit on copies of partitions, so expect longer times where the metadata is large.

## Cache coherence modes (storage.md)

| `metadata.cache_coherence` | `pull`, the default | `push` | `validate` |
| --- | --- | --- | --- |
| Method | As above | Leases of up to 400 ms; a write notifies each holder | No binding or validity |
| Use it for | Any traffic | A few reliable nodes and rare writes | Keys that are all written often |
| Read-mostly: read p50 | 0.23 ms | 0.23 ms | 0.46 ms |
| Read-mostly: requests to executors per read | 0.33 | 0.13 | 1.00 |
| Read-mostly: commit p50 | 46.4 ms | 46.5 ms | 45.0 ms |
| Read-mostly: longest commit, 1 of 12 holders paused | 55 ms | 457 ms | 54 ms |
| Read-mostly: longest commit, 11 paused | 55 ms | 528 ms | 54 ms |
| Write-hot: commit p50 | 44.1 ms | 44.7 ms | 44.0 ms |
| Write-hot: longest commit, 1 paused | 62 ms | 415 ms | 56 ms |
| One object: commit p50 with 6 and 600 holders | 45.6 and 47.3 ms | 45.8 and 47.8 ms | |
| One object: messages per write with 6 and 600 holders | 2,033 and 1,936 | 2,052 and 2,771 | |
| `workloads/fan-out.yaml`: longest write stall | 115 ms | 447 ms | |

These are medians of three runs on real node processes, at round trips of 20, 30 and 40 ms. The runs with one object had 32
AMD EPYC vCPUs and three writes a second, so about 2,000 of their messages per write are the log's empty batches. The others
had 8 vCPUs, on which the 90 nodes of the workload miss the read SLO in both modes.

```
go test ./internal/binding/endtoend -run - -bench Coherence -benchtime 1x
go test ./internal/binding/endtoend -run - -bench FanOut -benchtime 1x       # 609 processes, about 10 GiB
tierstore bench workloads/fan-out.yaml --nodes-per-site 30 --generator-processes 4
```

## Caches and blocks (storage.md)

Every cluster is real node processes on one machine with one virtio disk, and has round trips of 20, 30 and 40 ms. The
machine has 8 or 32 AMD EPYC vCPUs. `bench NAME` stands for `go test ./internal/storage/endtoend -run - -bench NAME`.

| What | Result | With the mechanism off | vCPUs | Command |
| --- | --- | --- | --- | --- |
| 29 of 90 nodes miss the same 3,000 objects at once | 1.00 durable reads per object; 1.01 with a home killed, 1.00 with one paused | 29.2 | 8 | `bench Stampede -benchtime 2x` |
| A site of 30 nodes dies under 6,000 operations/s, three runs | 7,500 durable reads. The other sites are back in the SLO after 0.8 s. Warm-read p99 at the worst site is 2.0, 3.1 and 5.6 ms; the host was busy in the last run, which misses the SLO | 18,300 durable reads | 32 | `tierstore bench workloads/stampede.yaml --nodes-per-site 30 --clear-caches` |
| 16 MiB/s of small writes against an `inline_budget` of 32 MiB | At most 24 MiB inline, no write rejected | 129 MiB inline, 66% rejected | 8 | `bench DirtyData -benchtime 1x` |
| 1,300 writes/s while a node is killed and another wiped | No operation fails, no violation | 12,891 of 80,000 operations are rejected | 32 | `tierstore bench workloads/dirty-data.yaml` |
| Small reads beside 200 MB/s of large objects, three runs | Warm-read p99 is 3.0, 3.4 and 5.7 ms, against 1.0, 1.5 and 3.6 ms without; the host was busy in the last pair | | 32 | `tierstore bench workloads/scan.yaml --warmup 12s --duration 15s` |
| The same on a smaller machine, two runs of `8f28fd9`, which admits less to memory | 72% come from memory, against 73% without the large objects. Warm-read p99 is 11 ms, outside the SLO, against 2.6 ms | | 8 | `tierstore bench workloads/scan.yaml --warmup 12s --duration 15s` |
| One stream of 3 GiB | Written at 420-450 MB/s, with three copies on a disk that writes 1,250 MB/s. Read cold at about 1,000 MB/s from a disk that reads 1,450 MB/s | | 8 | `bench LargeObject -benchtime 1x -object-mib 3072` |
| One object of 10 GiB, with one site's data in tmpfs | Written in 29 s, read and compared in 24 s. The largest node had peaked at 517 MiB after 1.4 GiB and at 715 MiB in the end; the writing client at 179 MiB | | 8 | `tierstore put` and `get`, with a `memory_cache` of 64 MiB |
| Verifying its 30 GiB of copies | 7.5 s | | 8 | `tierstore fsck --verify` |
| Checking 5 million objects on 18 nodes, with round trips of 2 ms | 8.2 s. No node grew by more than 40 MiB | | 8 | `tierstore fsck` |
| A wiped node that held 3.4 GiB | Full redundancy after 54 s, which is the default repair rate | | 8 | `tierstore dev fault wipe`, `dev heal`, `fsck` |

The two mechanisms are turned off with `disable_stampede_control` and `disable_destage`.

## Conformance of the mount (filesystem.md)

The table is of an earlier commit, before directories had times. It is from a cluster of nine processes with round trips of 20, 30 and 40 ms, on one 8-vCPU AMD EPYC virtual machine.

| Suite | Result |
| --- | --- |
| pjdfstest, from the root of the mount | 8,589 of 8,798 pass. 205 failures concern hard links, and 4 a directory's link count |
| `fsx -R -W -N 100000` (no shared mappings) | passes |
| `ls -f` of 1,000,000 entries | 3.7 to 7.2 s, with 103 MiB in the mount process |

`go test ./internal/mount -run TestProgramsAcrossSites -v` runs each of these programs in one site and verifies the result in another. It also runs SQLite writers in three sites, and `tail -f` through a log rotation.

Each remaining commit is an exclusive create, or a call that must be durable when it returns.

| Program | Commits |
| --- | --- |
| `cp -a` or `tar -xp` of 10 files, 3 directories and a link | 31: two per file, because both use `O_EXCL` |
| `rsync -a` of the same | 60 |
| `git clone` of the same, and one commit | 140 |
| Creating a file with the shell and editing it with `sed -i` / `vi` | 5 / 12 |
| `fio`, 8 MiB of verified random writes with an `fsync` every 64 | 8 |
| SQLite, per transaction of one writer / of writers in three sites at once | 4.6 / 14.6, most of them for locks |

`go run ./tools/fusebench DIR` compares a mount's speed with that of an in-memory FUSE file system; performance has the figures. Each component of a path costs one message to the mount, so shallow paths are faster. A transaction costs about seven messages and one round trip for each file that it reads and rewrites, one after another.

The mount dropped the cached pages of a transfer after a median of 1.3 ms. One directory of one mount saturated at roughly 700
opens with `O_CREAT` a second. With io_uring, a lightly loaded mount used about a fifth more CPU time. On nodes, `huge_pages`
saved about 8% of the CPU time.

## S3 compatibility (s3.md)

These results are from a development cluster of nine nodes.

`go test ./internal/s3` uses the AWS SDK for Go, and whichever of the AWS CLI, boto3 and rclone are installed. AWS CLI
2.36.47, boto3 1.43.107 and rclone 1.73.3 work with their default settings.

In ceph/s3-tests at commit 5b39871, 291 of the 886 cases in `test_s3.py` and `test_headers.py` remain after deselecting
unsupported features by name and marker. With `BOTO_DISABLE_CRT=true`, 247 pass, 43 fail and 1 is skipped.

| Failures | Cause |
| --- | --- |
| 28 | They call ACLs (17) or versioning (11). |
| 5 | They need Ceph's extensions (3), or buckets that belong to separate users (2). |
| 5 | They blank or remove `Authorization` or `Content-Length` before signing, which restores it, so the request succeeds. |
| 2 | An `Expect` header other than `100-continue` gets status 417. |
| 3 | Completing an upload with one part number listed twice is refused; a missing key with control characters is 404, not 400; non-ASCII metadata is returned as the bytes that were sent. |

## S3 speed (s3.md)

One request at a time, with round trips of 20, 30 and 40 ms, on a shared machine with 32 AMD EPYC vCPUs:
`go test ./internal/s3 -run - -bench Operations`. The objects that are read are cached.

| Operation | S3 | Go client |
| --- | --- | --- |
| Put 4 KiB | 40 ms | 40 ms |
| Get 4 KiB | 0.53 ms | 0.21 ms |
| Put 256 MiB | 340 MB/s | 370 MB/s |
| Get 256 MiB | 1,200 MB/s | 2,100 MB/s |
| Copy 256 MiB, or delete | 42 ms | |
| List 1,000 keys | 4.6 ms | 2.1 ms |
| List 1,000 common prefixes with one key each | 13-20 ms | |

A common prefix that is an implicit directory with many keys costs one more request to the metadata service.

## Checks of the image and manifests (containers.md)

`go test ./internal/csi`, as root, runs the driver and its mounts as real processes on a nine-node cluster. It runs
csi-sanity 5.7.0 (28 specs pass; the others cover capabilities that the driver does not declare), and the driver and
mount failures above against processes in their own mount namespaces. `go test ./examples/booking` does the same for
the example service.

These were checked once, outside the test suite:

| Subject | Check |
| --- | --- |
| Dockerfile | Buildah 1.28 builds it, with a base image made from a local Go 1.26 toolchain in place of `golang:1.26` |
| Image | The controller, node and mounter containers run under runc 1.1 with the manifests' arguments, users, privileges and mounts. An unprivileged container kept writing to a published volume through a restart of the driver, a crash of the worker and a replacement of the mounter |
| Manifests | A Kubernetes 1.34 API server accepts them with strict validation |

Docker Engine, a kubelet and the sidecar images (csi-provisioner and csi-node-driver-registrar) have not been run.

## Large clusters (scaling.md)

The design target is 1.5 million reads and 120,000 writes a second on 3 x 300 nodes with a site down. **It is not reached.**
With 16-byte values, 900 nodes completed 790,000 operations/s for 4 s but did not sustain 600,000, and 165 nodes carried
300,000 through the loss of a site and a stream's leader. No checked run had a violation, and none met the SLO.

Each figure is from one run, of the commit that its section names. [The journal](peak-run.md) has the details.

### Hardware

The machines are VMs with 3 to 8 vCPUs and 4 GiB per vCPU, whose speeds differ by up to a factor of two. Their
traffic goes through user-space tunnels, so a lookup that leaves its VM cannot meet the 5 ms limit for warm reads.

| | |
| --- | --- |
| Measured round trips between sites | 19-21, 29-31 and 40-43 ms |
| Idle round trip in a site, p50 / p99 | 2.6-4.3 / 5-15 ms |
| Bandwidth | 50-190 MB/s |
| Packets that a VM sends | About 22,000/s, whatever its vCPUs. Round trips grow from 16,000/s |

### Booking traffic through the loss of a site and a leader

On `bf52d3c`, with `booking.yaml`'s operations, 16-byte values and the Go client. Each site has 15 metadata nodes on VMs of their
own with 4 vCPUs, and 40 other nodes that share five VMs of 8 vCPUs with the generators.

| At 300,000 operations/s | Three sites | A site killed | Then a stream's leader |
| --- | --- | --- | --- |
| Write stall | | 0.47 s | 0.78 s |
| Failed or unknown in the next 2 s | | 12,200 | 7,700, and 2,800 after 5 s |
| Latency is back after | | 2 s | 2 s |
| Read p50 / p99 in a typical second, ms | 6 / 47 | 9 / 52 | 8 / 48 |
| Commit p50 / p99 in a typical second, ms | 99 / 147 | 91 / 145 | 92 / 139 |

Cache leases answered two thirds of the nodes' reads. The values stay inline, so there was no durable-tier read.
The run ended with 6 s at 1,200,000 operations/s, of which 530,000-780,000 completed. Latency was back 15 s later. The
generators fell behind in that overload, so the report calls the run void.

#### The highest rate at 3 x 300

On `b46fc3c` with the transport change of `a256ac4`, a site down, 16-byte values and 45 metadata nodes, on 320 VMs with
1,118 vCPUs. 60 mounts carry a tenth of the load. Each client's configuration lists one home of each partition; with
all 285 listed, the cluster fell behind at 405,000 operations/s.

| Offered operations/s, for 4-5 s | 162,000 | 405,000 | 810,000 | 1,215,000 |
| --- | --- | --- | --- | --- |
| Completed | 162,000 | 402,000 | 790,000 | 1,000,000, falling to 530,000 |
| Read p50 / p99, ms | 7 / 116 | 11 / 250 | 17 / 790 | |
| Commit p50 / p99, ms | 97 / 242 | 117 / 960 | 128 / 900 | |

**The cluster collapsed at the last step, and again at a constant 600,000 operations/s.** Lagging executors were evicted, and
retried lookups kept them from rejoining until the load ended. Evicted executors now get no requests, and cache leases are
longer. That has not run on 900 nodes.

#### With the real value sizes

On 189 nodes with a site down, a build between `ead9577` and `b46fc3c` completed 200,000 operations/s with no failure and a commit
p99 of 200-375 ms, and 390,000 with 1.5% rejected. The generators fell behind, so the run is void. The data was three
times a site's memory cache, and 9% of reads reached the durable tier.

### One executor pair at its share of the peak

One partition and 48 homes serve 136,000 operations/s for 12 s, with a site down. Each VM of 4 vCPUs has two homes and a
client. The build is `2de431e` with [two patches](packet-budget.md) that let so small a site act like a large one.
Neither run had a violation. The second is void, because its generators fell behind.

| | 16-byte values | Real sizes, with packs |
| --- | --- | --- |
| Packets/s of an executor | 12,700-13,200 | 10,900-12,200 |
| Packets/s of the median VM of homes | 14,700 | 19,200 |
| Read p50 / p99 in a typical second, ms | 6 / 37 | 22 / 140 |
| Commit p50 / p99 in a typical second, ms | 70 / 110 | 136 / 240 |
| The same after one executor is killed | 116 / 464 | 153 / 580 |
| Failed, of 1,632,000 | 0 | 3 |

Where TCP's lowest round trip is 500 µs or more, a client uses three homes of each partition, and a node merges its replies to
other nodes into about 9,000 packets a second.

### Writes with packs

Packs keep values out of a busy log. The runs above predate them, and they have not run on separate machines.
These figures of `0a11359` are from the [model](scale-model.md), which has no CPU time and no read path: 45
metadata nodes, a site down, 75 MB/s for each node, and 120,000 writes/s with `booking.yaml`'s sizes.

| | Commits/s | Busiest voter / executor, MB/s | Commit p50 / p99 at the coordinator, ms |
| --- | --- | --- | --- |
| Values in the log | 18,500 | 63 / 8 | 2,200 / 2,330 |
| Packs | 120,000 | 29 / 16 | 111 / 125 |
| Packs, from the fifth second after a stream's leader is killed | 120,000 | 37 / 16 | 111 / 127 |

On 36 real nodes that receive at most 12 MB/s each, 5,500 writes/s all commit with packs, at 135 / 285 ms. Without them 13%
fail, and the rest take 325 / 2,216 ms. The one VM's 8 vCPUs were saturated, and the second run is void because its generator fell
behind. The data sets were about a fifth of the workload's. [The journal](packs.md) has the details, and a design with one round trip.

```sh
go test ./internal/simulation -run ScaleModel -v -args -model.rate 1620000 -model.duration 5s    # about 10 GB
echo 'metadata: {max_log_rate: 1, pack_interval: 8ms}' > packs.yaml
sudo scripts/limit-links.sh ./tierstore 12 '--nodes-per-site 12 --metadata-nodes-per-site 9 --settings packs.yaml' \
    workloads/booking-writes.yaml --rate 5500
```

### Metadata nodes

`workloads/metadata-mix.yaml` on `bf52d3c`, with three sites and the machines of the first table. A third of the operations
are commits, and half of those span partitions. The rate rises in steps of 3 s, past saturation.

| Metadata nodes | 21 | 45 |
| --- | --- | --- |
| Commit p50 / p99 at 20,000 commits/s, ms | Saturated | 95 / 140 |
| The same at 50,000 | | 114 / 209 |
| Highest commits/s without a failure | 14,000 | 63,000 |
| Highest commits/s | 20,000 | 83,000 |

The gain comes with nine or more metadata nodes in a site, when its three voters stop running executors. Four to eight
add spares and disk space, but no throughput.

#### Pauses

Each of 45 metadata nodes is stopped twice a second for a Pareto-distributed time (minimum 1 ms, alpha 1.5, at most
500 ms). There is one 8-vCPU VM per site, and three runs of 100 s at 1,000 commits/s.

| Site gates | Commit p50, ms | Commit p99, ms |
| --- | --- | --- |
| On, the default (`7fc7892`) | 50-56 | 82, 93, 98 |
| Off, with `metadata.disable_gates` (`2a53a77`) | 54-56 | 151, 168, 230 |

Gates do not hide the pauses of the nine voters. In the simulator, one of six runs of 60 s has a voter's pause of 500 ms and
misses the limit of 100 ms, with a p99 of 104-109 ms (`go test ./internal/simulation -run CommitTail -v -args -seeds 1-6`).

### Bottlenecks

1. **Packets.** With the real sizes, two homes and their clients fill a VM's 22,000 packets a second. Give each its own VM.
2. **The loss of an executor.** Its partner gets twice the lookups. One that stays 200 ms behind the log sheds them with
   `ErrOverloaded`, so that it is not evicted too.
3. **The voters' bytes.** With the real values in the log a relay voter sends 62-78 MB/s at 250,000 operations/s.
   Packs remove that limit for puts, at the cost of a round trip. Patches and appends still meet it.
4. **Mounts.** A mount used 0.8 cores for 1,400 operations/s. A node's share of the peak is 2,700.

A [model](scale-model.md) predicts the third on one machine. It has no CPU time and no read path.

```sh
go test ./internal/simulation -run ScaleModel -v -args -model.rate 400000 -model.bandwidth 150 -model.duration 4s
```

### Running a large cluster

Put the program and a file `layout` in a directory. [scripts/scale.sh](../scripts/scale.sh) describes that file.

```sh
scripts/scale.sh DIR plan '{memory_limit: 4GiB}'      # then copy DIR to each host
scripts/scale.sh DIR start HOST                       # on each host
scripts/scale.sh DIR generate HOST                    # on each host, once the cluster serves
sed 's/size: .*/size: {median: 16B}/' workloads/booking.yaml > small.yaml
scripts/scale.sh DIR bench small.yaml --rate 300000 --no-faults
scripts/scale.sh DIR kill                             # on each host
```

As root, `go run ./tools/packetbench DIR small.yaml --rate 8000 --no-faults` runs a layout with addresses in 10/8 on one
machine, with 3 ms inside a site and site 1 down. It prints the packets that each kind of host sends.

### Idle cost

`tierstore dev up --nodes-per-site N`, on one 8-vCPU VM, with nine metadata nodes.

| Nodes | 9 | 30 | 90 | 300 | 900 |
| --- | --- | --- | --- | --- | --- |
| Start, s | 1.0 | 1.1 | 2.3 | 5.5 | 20 |
| Return of a killed site, s | | 1.1 | 1.2 | 1.6 | 7.2 |
| Cores of all metadata nodes | 0.30 | 0.26 | 0.36 | 0.42 | 0.73 |
| Resident MiB of each metadata node | 49 | 52 | 59 | 76 | 177 |
| Millicores / resident MiB of each other node | | 3.2 / 31 | 2.2 / 31 | 1.9 / 31 | 1.9 / 35 |

The figure for nine nodes is the median of nine runs on three VMs, which ranged from 0.23 to 0.32 cores. The demonstration runs
on two cores (`taskset -c 0,1 go run ./examples/booking/demo`).

### Sizing

Size each site for half the peak, because one site may be down, and take the largest of these counts. The rules come from the runs
above and [earlier ones](scale-runs.md), with CPUs half busy; a faster network should need less.

| Resource | Per site |
| --- | --- |
| CPU, through the client | One vCPU for each 1,500 operations/s of the site |
| CPU, through mounts | One vCPU for each 700 operations/s of the site, the mounts included |
| Disk | 2.5 times the stored bytes: one copy, a second while another site is down, and free space |
| Disk cache | The hot bytes |
| Metadata nodes | 3 with 4 vCPUs up to 40,000 operations/s in the cluster, and 15 up to 150,000 |
| Metadata disk | 188 bytes for each object, spread over the nodes that run executors; see data size |
| WAN | 9 KB for each write of about 2 KB, over all links together |

For nodes with 8 vCPUs and 20 TB of disk, and booking traffic through the client:

| Peak operations/s | Stored | Nodes per site for load | for data | Metadata nodes per site | Basis |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 10 TB | 3 | 3 | 3 | Load measured |
| 150,000 | 200 TB | 7 | 25 | 15 | Load measured |
| 1,620,000 | 2 PB | 68 | 250 | 27 | Extrapolation, not reached. With packs each voter must send 37 MB/s, and each executor 15,000 packets/s |

## Checks around `c5f78d6`

| Check | Commit | Result |
| --- | --- | --- |
| An hour without faults, by the commands above, on 6 vCPUs | `75abb2b`, with the shorter burst of the key budget | 10.8 million operations, none failed, no violation, election or eviction. The SLO was met: p99 46 ms for commits and 0.74 ms for warm reads. After 12 minutes the largest node had 858-883 MiB and all logs 63-95 MB. Goroutines rose from 1,610 to 1,650 in ten minutes, and to 1,680 by the end |
| Power loss on nine VMs: three cuts of a site, one with a further node, and three of all | `c5f78d6` | 41,182 acknowledged writes, none lost |
| Simulator seeds 32,000,000 to 32,001,499 | `d3a87e6` | All pass |
| Differential seeds 6,000,000 to 6,002,499, on `/dev/fuse` | `d3a87e6` | All pass |

## Against the release `2ecec51`

Alternating runs on 32 vCPUs, by the command of [performance](../docs/performance.md).

| Booking | Commit | Inside the SLO | Warm read p99, ms | Commit p50 / p99, ms | Write stall, ms | Operations per CPU second |
| --- | --- | --- | --- | --- | --- | --- |
| `mount`, 36,000/s | `2ecec51` | 0 of 5 | 5.2-6.6, once 214 | 43-48 / 58-169, once 2,179 | 685-789 | 2,190-2,200 |
| | `c5f78d6` | 3 of 5 | 2.6-6.0 | 45-47 / 57-74 | 440-459 | 2,230-2,360 |
| `sdk`, 180,000/s | `2ecec51` | 2 of 3 | 2.1, once 62 | 42-46 / 52-54, once 203 | 714-788 | 14,300-15,700 |
| | `e7571c4` | 1 of 3 | 2.0-3.4 | 49-52 / 90-184 | 434-459 | 14,800-16,000 |

The release's worst run of each was on a starved host. The Go client's commit latency has regressed since `e101ee2`, which had 43 / 54-55 ms.

Single runs of `e2d0bee` at higher rates carried the load but missed the SLO: `mount-direct` at 100,000/s (warm-read p99 5.5 ms),
`mount-preload` at 70,000 (commit p99 344 ms), io_uring at 42,000 (warm-read p99 50 ms) and `applications.yaml` at 18,000 (commit p99 201 ms).

### After the corrections

[A later section](#against-e1d72aa) has newer runs. In earlier
`sdk` runs there, `20b1a3a` and `2ecec51` each met the SLO in 1 of 3. 4,263, 2,598 and 0 operations failed, against 12,593, 0 and 0. The later `ef801d9` ran on a host that
withheld CPU time. No run had a violation. The `mount` runs below have the workload's default duration.

| Booking | Commit | Inside the SLO | Commit p50, ms | Commit p99, ms | Write stall, ms | Operations per CPU second | Failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `mount`, 20,000/s | `2ecec51` | 1 of 3 | 42 | 52-391 | 806-817 | 1,680-1,790 | |
| | `20b1a3a` | 3 of 3 | 44-45 | 56-60 | 437 | 1,890-2,060 | |
| `mount`, 20,000/s | `2ecec51` | 1 of 3 | 42, 293, 42 | 55, 3,871, 148 | 738-806 | 1,630-1,770 | |
| | `ef801d9` | 1 of 3 | 47, 57, 45 | 90, 2,996, 65 | 434-450 | 1,650-2,020 | |
| `sdk`, 100,000/s | `2ecec51` | 0 of 3 | 44-45 | 62-200 | 793-825 | 9,900-10,200 | 880, 3,001, 14,734 |
| | `ef801d9` | 0 of 3 | 46-58 | 60-223 | 420-449 | 9,200-10,300 | 7,029, 67,101, 1,181 |

## `5a47613` against `2ecec51`

The commands are those of docs/performance.md, "Against the previous release".

| | `mount`, `2ecec51` | `mount`, `5a47613` | `sdk`, `2ecec51` | `sdk`, `5a47613` |
| --- | --- | --- | --- | --- |
| Runs inside the SLO | 2 | 2 | 2 | 0 |
| Write stall, ms | 746-785 | 449-451 | 746-764 | 434-438 |
| Commit p50, ms | 42 | 45 | 42-43 | 45-46 |
| Commit p99, ms | 51-92 | 56-169 | 62-81 | 60-85 |
| Failed or unknown operations | 23-26 | 22-39 | 0-1,296 | 0-2,860 |
| Operations per CPU second | 1,710-1,800 | 1,780-1,890 | 10,800-11,000 | 10,300-10,600 |

The `sdk` runs of `5a47613` had a warm-read p99 of 6 to 36 ms in one site or more, against an objective of 5 ms.

## Booking traffic and faults before the work on large sites

Figures that name no commit are of `c5f78d6`, which was squashed into `2a500f0`. The machine and the method are those of docs/performance.md.

### Booking traffic with a site down

```sh
scripts/figures.sh DIR 'run booking RATE --interface INTERFACE --warmup 6s --duration 22s --seed SEED'
```

Site 1 is killed after 10 s. Each run has a new seed, and is shorter than the workload's default. A range covers all runs.
The highest rates were not searched for.

| | `mount` | `mount-direct` | `sdk` |
| --- | --- | --- | --- |
| **Operations/s** | **36,000** | **90,000** | **180,000** |
| Runs inside the SLO | 3 of 5 | 3 of 3 | **0 of 3** |
| Target, all **missed** | 60,000 | 180,000 | |
| Warm read p50, ms | 0.9-1.1 | 0.3 | 0.16 |
| Warm read p99, ms | 2.6-6.0 | 3.7-4.5 | 2.5-2.6 |
| Commit p50, ms | 45-47 | 47-48 | 51-53 |
| Commit p99, ms | 57-74 | 60-66 | 103-149 |
| Failed or unknown operations | 37-60 | 104-121 | 0 |
| Operations per CPU second of nodes and mounts | 2,230-2,360 | 5,500 | 15,100-15,600 |

- No operation through a mount was rejected for overload. Through the Go client, 13,000 to 22,000 were during the warmup.
- The SLO applies to each site, so a run can miss it although the p99 over all sites is below the limit.
- The benchmark has one Go client per site, which is the best case for its cache, and enough memory not to collect garbage.
- `run applications 16000 --interface mount` adds `fstat`, `fsync`, renames, listings and deep paths. It met the SLO in 1 of 3 runs,
  with a warm-read p99 of 3.5-5.8 ms.

The rates need steady processors: a host that withholds a quarter of the CPU time misses the SLO widely. The machine's memory had
been written once beforehand, because a hypervisor that backs pages lazily slows a first run.

### Faults

```sh
tierstore bench workloads/booking-faults.yaml --interface sdk --rate 50000 --seed SEED
tierstore bench workloads/booking-faults.yaml --interface mount --rate 22000 --seed SEED
```

Each range covers one run of `6de5d39` through each interface. No election or eviction happened without a fault.

| Fault | Write stall, ms | Slowest commit, ms |
| --- | --- | --- |
| One voter is paused, killed or cut off | 85-106 | 235-316. The target of 200 is **missed** |
| A site is killed, paused or cut off | 155-234 | 265-328 |

A commit that was sent to the failed node waits about 150 ms before its client tries another. With site 1 down, commit p50 through the
mount was 41 ms at 22,000 operations/s, and 38 ms with `metadata.batch_interval: 4ms`, in one run each.

### Against the previous release

```sh
tierstore bench workloads/booking.yaml --interface mount --rate 28000 --warmup 6s --duration 22s --seed SEED
tierstore bench workloads/booking.yaml --interface sdk --rate 100000 --warmup 6s --duration 22s --seed SEED
```

The commits ran alternately, three times each, with new seeds and a site killed. The host withheld 235, 64 and 8 CPU seconds from the
runs of `e1d72aa`, and 38, 10 and 2 from those of `80a3195`. The worst figures are from the first run of each.

| | `mount`, `e1d72aa` | `mount`, `80a3195` | `sdk`, `e1d72aa` | `sdk`, `80a3195` |
| --- | --- | --- | --- | --- |
| Runs inside the SLO | 1 | 3 | 1 | 0 |
| Write stall, ms | 425-449 | 433-454 | 435-448 | 441-478 |
| Warm read p99, ms | 3.0-54 | 3.4-4.4 | 3.1-106 | 3.5-101 |
| Commit p50, ms | 46-55 | 46 | 45-46 | 46-47 |
| Commit p99, ms | 58-308 | 58-61 | 58-117 | 58-113 |
| Failed or unknown operations | 39-65 | 37-47 | 0-38,205 | 0-241,832 |
| Operations per CPU second of nodes and mounts | 1,890-2,000 | 1,910-1,960 | 9,720-10,540 | 9,060-10,200 |

## `9ef5b613` and `cbc82808`

Figures that name no commit are of `9ef5b613`. The machine and the method are those of docs/performance.md. The injected round trips measured up to 1.3 ms more on a quiet host, and 4.5 ms on a busy one.

### Booking traffic with a site down

```sh
scripts/figures.sh DIR 'run booking RATE --interface INTERFACE --warmup 6s --duration 22s --seed SEED'
```

Site 1 is killed after 10 s. Each run has a new seed, and is shorter than the workload's default. A cell lists three runs in order.

| | `mount` | `mount-direct` | `sdk` |
| --- | --- | --- | --- |
| **Operations/s** | **32,000** | **90,000** | **150,000** |
| Target, all **missed** | 60,000 | 180,000 | 300,000 |
| CPU seconds that the host withheld | 191, 90, 1 | 184, 21, 2 | 20, 7, 1 |
| Inside the SLO | Only the third | Only the third; the first is void | All three |
| Warm read p50, ms | 7.2, 1.2, 0.8 | 1.2, 0.3, 0.25 | 0.17, 0.16, 0.16 |
| Warm read p99, ms | 106, 22, 2.9 | 146, 5.4, 4.3 | 3.2, 2.9, 2.5 |
| Commit p50, ms | 70, 50, 45 | 59, 50, 48 | 49, 50, 49 |
| Commit p99, ms | 741, 151, 57 | 237, 108, 68 | 66, 81, 91 |
| Write stall, ms | 307, 187, 183 | 339, 183, 183 | 191, 230, 185 |
| Failed or unknown operations | 42, 42, 47 | 3,784, 120, 86 | 0 |
| Operations per CPU second of nodes and mounts | 1,990-2,120 | 5,310-5,510 | 11,400-12,300 |

The rates need steady processors, as the first runs show. The machine's memory had been written once beforehand, because a hypervisor that backs pages lazily slows a first run.
The benchmark has one Go client per site, which is the best case for its cache, and enough memory not to collect garbage.

The [baseline](baseline.md) `9b82981` ran alternately with these, at 5,000 operations/s through the mount. It missed the SLO three times, with a warm-read p99 of 6.5-22 ms, a write stall of 750-810 ms
and 340-370 operations per CPU second.

### Against the previous release

`e1d72aa` and `cbc82808` ran alternately at higher rates, three times each. On one machine **the throughput has not improved,** and a site's loss stalls writes for less than half as long.
The host withheld up to 89 CPU seconds from a run of `e1d72aa`, and up to 122 from one of `cbc82808`; those are the worst figures through the mounts.

| `e1d72aa`, then `cbc82808` | `mount`, 36,000/s | `mount-direct`, 100,000/s | `sdk`, 180,000/s |
| --- | --- | --- | --- |
| Runs inside the SLO | 0, then 0 | 2, then 0 | 2, then 1 |
| Warm read p99, ms | 5.6-71, then 4.5-248 | 4.3-42, then 4.9-8.7 | 2.7-5.6, then 2.6-4.6 |
| Commit p99, ms | 66-806, then 63-585 | 61-465, then 62-81 | 64-551, then 69-172 |
| Write stall, ms | 440-448, then 174-333 | 437-465, then 183-190 | 424-438, then 137-195 |
| Operations per CPU second | 2,060-2,130, then 2,120-2,150 | 5,890-5,950, then 5,700-5,910 | 14,100-14,300, then 13,500-13,800 |

The SLO applies to each site, so a run can miss it although the p99 over all sites is below the limit.

### Against etcd

```sh
scripts/figures.sh DIR 'etcd peer-mix --rate 300000 --etcd-rate 40000 --rtt 30ms --warmup 7s --duration 8s'
```

Two paired runs through the Go clients, with 30 ms between all sites and no fault. tierstore did 5.8-6.1 times as many operations per CPU second.

| | etcd 3.7 | tierstore |
| --- | --- | --- |
| Operations/s | 40,000, outside the SLO | 300,000, inside it |
| Warm read p50 / p99, ms | 90-93 / 151-156 | 0.18 / 3.0-3.2 |
| Commit p50, ms | 34-35 at the leader, 66-68 elsewhere | 46-48 in every site |

### Faults

```sh
tierstore bench workloads/booking-faults.yaml --interface sdk --rate 50000 --seed SEED
tierstore bench workloads/booking-faults.yaml --interface mount --rate 20000 --seed SEED
```

These are one to three runs each of development builds shortly before `9ef5b613`, with 150,000 keys. The journal has them for [a voter](silent-voter.md), [a returning site](returning-site.md) and [a rebuild](catch-up.md).

| Fault | Result | Target |
| --- | --- | --- |
| A follower is paused or killed | Slowest commit 168-198 ms | 200 ms |
| A leader is paused or cut off | Slowest commit 204-261 ms | 200 ms, **missed** |
| A site is paused or cut off | Write stall 174-192 ms, and up to 321 on a busy host | 250 ms |
| The link between two sites is cut | Inside the SLO after 1.6-1.9 s, and 2.9 on a busy host, with no failed call | 2 s |
| A site returns | Its slowest commit takes 0.2 s through the Go client, and 1.2-2.0 s through mounts | 500 ms, **missed** by mounts |
| A wiped site with a million keys is rebuilt | The others leave the SLO for 1.5 s, and for 6 s on a busy host | None, **missed** |

## Incomplete runs of `240bd2f9`

One benchmark ran the faults, the baseline and etcd in three rounds, with a total timeout of 21 minutes. Steal time slowed the last two rounds, so the
third runs of `9b82981` and of etcd, and the one run of `crowded.yaml`, did not start. The third run of `240bd2f9` at 5,000 operations/s was stopped by that
timeout after 54 s, without a report and with 797 s of steal time.

## `240bd2f9` against `19384516`

One booking run of `240bd2f9` through the Go client had a commit p99 of 625 ms without steal time. To look for a regression, the two commits ran alternately at 150,000 operations/s,
with the seeds 74101 to 74103 and about half of the memory written beforehand. The third run of `240bd2f9` was stopped by the benchmark's total timeout after 55 s, without a report.

| | `19384516` | `240bd2f9` |
| --- | --- | --- |
| Steal time, s | 62; 69; 25 | 64; 10 |
| I/O wait, s | 134; 106; 161 | 138; 96 |
| SLO | missed, missed, missed | missed, met |
| Warm read p99, ms | 4.6; 4.3; 4.8 | 4.1; 3.5 |
| Commit p99, ms | 340; 168; 146 | 220; 64 |
| Write stall, ms | 126; 184; 187 | 188; 184 |
| Operations per CPU second | 12,200; 12,100; 10,900 | 11,900; 12,000 |

No operation failed, and there was no violation. Both commits have seconds with slow commits away from the fault, so these runs show no regression.
They do not establish the cause either: packs were not counted, and the mount was not compared.

## Booking traffic of `240bd2f9` and `c6d4d65`

```sh
scripts/figures.sh DIR 'run booking RATE --interface INTERFACE --warmup 6s --duration 22s --seed SEED'
```

Site 1 is killed after 10 s. The runs are shorter than the workload's default. A cell lists three runs in order, with the seeds 74101 to 74103.
Steal time is the CPU time that the host withheld, from `/proc/stat`. A run is void if its generator fell behind.

| | `mount` | `mount-direct` | `sdk` |
| --- | --- | --- | --- |
| **Operations/s offered** | **32,000** | **90,000** | **150,000** |
| Target, all **missed** | 60,000 | 180,000 | 300,000 |
| Steal time, s | 1; 0; 92 | 1; 0; 86 | 0; 0; 90 |
| SLO | met, met, void | missed, met, void | missed, met, void |
| Warm read p50, ms | 0.87; 0.84; 1.1 | 0.25; 0.24; 2.8 | 0.15; 0.15; 0.21 |
| Warm read p99, ms | 3.1; 2.5; 429 | 4.1; 3.8; 814 | 2.8; 2.3; 862 |
| Commit p50, ms | 45; 45; 47 | 48; 47; 93 | 49; 49; 52 |
| Commit p99, ms | 57; 57; 670 | 271; 72; 1,795 | 625; 93; 976 |
| Write stall, ms | 187; 185; 103 | 302; 184; 317 | 179; 147; 189 |
| Failed or unknown operations | 47; 49; 26,703 | 123; 93; 6,078 | 0; 0; 0 |
| Operations per CPU second of nodes and mounts | 2,050; 2,110; 1,970 | 5,470; 5,500; 5,570 | 12,800; 13,100; 12,000 |

The rates need steady processors, as the third runs show. Steal time does not explain the slow commits in the first runs of `mount-direct` and `sdk`, and their cause is not known. [Two later runs](#240bd2f9-against-19384516) of `sdk` had a commit p99 of 220 and 64 ms, and the second met the SLO.
The machine's memory had been written once beforehand, because a hypervisor that backs pages lazily slows a first run.
The benchmark has one Go client per site, which is the best case for its cache, and enough memory not to collect garbage.

### Against df01aae

`df01aae` and `c6d4d65` ran alternately on an otherwise idle machine of that kind, three times each with random seeds. The command was
`tierstore bench workloads/booking.yaml --interface INTERFACE --rate RATE --warmup 6s --duration 22s --seed SEED`. No run had a violation.

| | `mount`, 28,000/s: `df01aae` | `c6d4d65` | `sdk`, 150,000/s: `df01aae` | `c6d4d65` |
| --- | --- | --- | --- | --- |
| SLO | missed, missed, met | met, met, met | void, void, void | missed, met, met |
| Operations/s from 5 s after the loss | 28,000 | 28,000 | 14,000; 14,000; 150,000 | 150,000 in each |
| Commit p99, ms | 88; 110; 58 | 59; 59; 59 | 9,863; 6,394; 484 | 262; 92; 95 |
| Write stall, ms | 436; 445; 443 | 183; 185; 190 | 408; 451; 435 | 182; 183; 184 |

### Against e1d72aa

`e1d72aa` ran alternately with the runs above, at the same rates and with the same seeds. On one machine **the throughput has not improved.** The median write stall fell from 436 to 185 ms.
The commit p99 of `240bd2f9` was higher than that of `e1d72aa` in seven of the nine pairs, and it failed more operations through the mounts under steal time.

| `e1d72aa` | `mount` | `mount-direct` | `sdk` |
| --- | --- | --- | --- |
| Steal time, s | 11; 1; 43 | 8; 1; 138 | 3; 0; 73 |
| SLO | met, met, missed | missed, missed, void | missed, met, missed |
| Warm read p99, ms | 3.8; 3.1; 53 | 4.7; 4.8; 369 | 2.7; 2.1; 7.3 |
| Commit p99, ms | 69; 58; 170 | 77; 62; 432 | 93; 72; 156 |
| Write stall, ms | 427; 449; 445 | 436; 445; 436 | 390; 434; 447 |
| Failed or unknown operations | 47; 47; 50 | 101; 95; 120 | 0; 0; 0 |
| Operations per CPU second | 2,010; 2,080; 2,090 | 5,480; 5,680; 5,670 | 13,100; 13,700; 12,900 |

The SLO applies to each site, so a run can miss it although the p99 over all sites is below the limit.

### Against the baseline

The [baseline](baseline.md) `9b82981` and `240bd2f9` ran alternately at 5,000 operations/s through the mount, with the same durations and the seeds 74201 and 74202.
Only the first pair had steady processors. A third pair was not completed in the time available.

| | `9b82981` | `240bd2f9` |
| --- | --- | --- |
| Steal time, s | 2; 1,442 | 0; 1,089 |
| SLO | missed, void | met, missed |
| Warm read p99, ms | 5.6; 7,774 | 2.3; 94 |
| Commit p99, ms | 53; 14,672 | 50; 223 |
| Write stall, ms | 758; 571 | 196; 394 |
| Failed or unknown operations | 17; 1,822 | 10; 20 |
| Operations per CPU second | 385; 382 | 959; 652 |
