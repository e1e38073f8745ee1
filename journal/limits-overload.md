# Overload and memory budgets, case by case

A model acting as tester ran these on four vCPUs of a busy shared machine. Each cell is one run, and no run had a wrong answer where the benchmark checked them.
"Before" is `6af3a96`. "After" is `085c80c`, which also has other changes to the mount, the router and the replicas, so a difference is not that of one change.

## Twice and ten times the capacity

The target is 80% of the best rate, and normal service within 5 s of the load's fall. Nine nodes of 512 MiB and their mounts had two vCPUs, and the generator two others. Half of the operations were gets and half puts,
on 5,000 objects of 1 KiB in one directory. The load was 200 to 500 a second for 4 s, then 1x for 6 s, 2x for 8 s, 10x for 10 s, and the first rate again. 1x was my estimate of the capacity.
A second is normal without a failure and with a commit p99 under 500 ms.

| Interface, 1x | Code | Operations/s at 1x, 2x, 10x | Commits/s | Worst p99 | Normal after | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `sdk`, 10,000 (void) | Before | 9,992, 15,355, 27,783 | 5,008, 5,339, 3,983 | 4.5 s | 3 s | Met, but commits kept 75% |
| | After | 9,964, 17,526, 36,592 | 4,984, 7,523, 5,437 | 4.7 s | 2 s | Met, but commits kept 72% |
| `s3`, 4,000 (void) | Before | 3,991, 5,919, 7,200 | 1,996, 2,954, 3,635 | 4.3 s | 2 s | Met |
| `mount`, 2,000 | Before | 1,273, 1,136, 810 | 171, 640, 502 | 24 s | 8 s | **Missed:** 64%, and late |
| | After | 1,483, 1,510, 1,527 | 598, 687, 800 | 14 s | 6 s | **Missed:** late |
| `mount-direct`, 5,000 | Before | 4,579, 4,039, 3,738 | 2,205, 2,001, 1,834 | 8.5 s | 5 s | Met, at 82% |
| | After | 5,018, 5,791, 4,535 | 2,534, 2,945, 2,273 | 6.0 s | 4 s | **Missed:** 78% |

The void runs' generator fell behind, so they offered less than ten times. No node was evicted, and no process exceeded 412 MiB. Single seconds were far worse than the means: `sdk` fell from 59,000 to 9,400 for three seconds.
The mount's slowest calls exceed its timeout of 10 s. I suspect the kernel's lock of the one directory, and did not trace them.

## Many nodes on few processors

`crowded.yaml` at half its rate, with 150 nodes of 128 MiB and the generator on four vCPUs. All runs are void, and none evicted a node. The full 300 nodes on eight were not run.

| Code | Metadata nodes | Read p50 before the overload | Operations/s of 7,500 | Normal after | False changes to a relay |
| --- | --- | --- | --- | --- | --- |
| Before | 27 | 110 to 1,100 ms | About 700 | Not within 20 s; failures ended after 9 s | 125 |
| After | 27 | 2 to 66 ms | 2,400 to 6,300 | 4 s | 55 |
| After | 12 | 1 ms | About 7,000 | 2 s | 3 |

Before, the 27 metadata nodes took 1.7 vCPUs with no load and 3.1 at 150 operations/s, mostly in socket calls and the replicas' packets. The other 123 nodes run at the lowest priority and got 0.5. That cluster was thus
overloaded at its base rate. I did not find which change improved it, or how much of the difference is the machine's other load.

**A starved node took a working link for a cut one,** which [is fixed](bug-starved-node-relays.md). No link was cut in these runs. The logs that I sampled were of nodes without the metadata role. From the code, their direct attempt has a timeout of one second of
wall time, which such a process can miss. Each change dials all connections to a site again.

## 300 nodes

`crowded.yaml` at its full rate, with 300 nodes of 128 MiB and the generator on eight vCPUs of a shared machine, after [the second fix of the handshakes](bug-handshakes-stop-cluster.md#the-second-fix).
Every run is void. None had an eviction or a relay.

| Metadata nodes | Succeeded, of 307,500 | Failures end after | Commit p99 under 500 ms after |
| --- | --- | --- | --- |
| 9, the default | 201,301 | 2 s | **4 s** |
| 27 | 192,605 | 1 s | 13 s |
| 27, while 30 nodes were profiled | 105,148 | 5 s | 17 s |

So the target of 5 s is met only with nine. The 27 take 4.2 to 4.7 vCPUs at the base rate of 300 operations/s, and the other 273 nodes get two. That leaves almost nothing to drain a backlog.

## 20,000 clients

20,000 Go clients in 40 processes each read 1 kB every 10 s from nine nodes of 512 MiB. Then 2,000 of them each asked for 500 kB and got `SIGSTOP` for 35 s. Each line is one run.

| Start | Result |
| --- | --- |
| 140 clients a second; nodes on three vCPUs, clients on five | All were served, and no node exceeded 408 MiB or had over 5,900 descriptors at the end. No read failed during the pause, and three at the resumption. The burst of 1 GB evicted three members, and one put took 3 s |
| 500 a second; nodes and clients share five vCPUs | **No read succeeded from the 10,000th client to the end, 100 s later.** The clients' dials and probes took the nodes' processors. No node exceeded 190 MiB |

## A burst of cold reads

`overload-cold.yaml` with 4,000 objects at a rate of 2,000, after `--clear-caches`, on nine nodes of 512 MiB and two vCPUs, after the changes. It served 20,000 reads a second at 10x, and 13,000 to 38,000 in the sampled seconds at 30x (void).
It was normal within 2 s, with no eviction or election. That is the third attempt that does not reproduce [the evictions](bug-84-cold-reads-evict-members.md).

## Memory, with a limit of 512 MiB

| Clients | Before | After |
| --- | --- | --- |
| 20,000 threads on one mount. A tenth rewrite files of 90 kB, the others read, each with a call every 5 s. A tenth of the processes get `SIGSTOP` | Peak 410 MiB, and 455 in a node. A write succeeded at once after their exit | Not run |
| 2,500 Go clients of one node, each paused after a read of 500 kB | **794 MiB** | [386 MiB](bug-idle-connections-keep-buffers.md) |
| 8,000 of them, which is near the node's limit of connections | Not run | 393 MiB |
| 250 uploads that stop inside a block | **1,608 MiB** | [390 MiB](bug-unfinished-requests-exceed-memory.md) |
| 80 paused S3 requests | **No other request is served** | [Unchanged: the fix was reverted](bug-paused-s3-clients-stop-endpoint.md) |
| 14,000 idle S3 connections and 2,000 paused uploads. A process may have only 20,000 descriptors here | Not run | Peak 418 MiB. The first of 83 GETs failed |

In the mount's run, background commits were refused as overloaded and each refusal was logged, up to 1,350 lines a second. 114 calls got `EIO`, around the kill of the processes.

## Clients that start together

See [the bug](bug-handshakes-stop-cluster.md). `bench --clients 500 --rate 1500` for 15 s, with 1,500 clients and nine nodes on four vCPUs, had 7,306 of 18,000 operations fail or end unknown at `696102b`, and did not recover.
After the fix 2,118 failed, and it served the full rate from the twelfth second. So such a start now ends, but calls still time out in it.
