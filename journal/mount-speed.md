# The mount's speed

"The host" is an otherwise idle 32-vCPU AMD EPYC virtual machine and "the VM" one with 8 vCPUs. Both lose CPU time to
other tenants now and then, which decides a p99; such runs are marked. Rows are single runs unless they give a range.

## The roofline

The kernel may answer nothing alone, so a get at depth 2 is two lookups, an open, two reads (the second finds the end)
and a release. `booking.yaml` averages 6.8 messages per operation. A reply costs the mount about 20 µs in waking the
caller, and the caller about as much in waking the mount, so the floor is near 300 µs of CPU per operation before any
work. The client needs none of that, which is why the mount cannot come near its rate.

The second limit is the kernel's lock on a directory. An open with `O_CREAT` of a name that the kernel has not cached
holds it exclusively during the lookup, and other first lookups share it. Writers and readers alternate, each for a
round trip to a node, so a directory takes roughly 500 such opens a second (estimated from where the runs collapse).

## Steps, on a real cluster

`booking.yaml` on the host with site 1 killed; warm reads are p50 / p99 in ms.

| Step | Rate | Warm read | Node round trips per operation | Result |
| --- | --- | --- | --- | --- |
| Baseline | 5,000 | 3.15 / 6.39 | 4.6 (on the VM) | missed |
| + each result's 3 ms validity answers the open and the reads; hot keys are refreshed ahead | 10,000 | 1.39 / 3.76 | | met |
| | 20,000 | seconds | | collapsed at 17,000/s with half the CPU idle |
| + lookups suspended instead of blocked; no runtime poller; shared reads | 16,000 | 1.15 / 4.63 | 1.5 | every class inside its limit |
| | 24,000 | 2.10 / 271 | 3.0 | collapsed |
| + 5 processors instead of 8, `GOGC` 200; the workload's full length | 16,000 | 1.13-1.17 / 3.8-4.1 | | met twice |
| | 18,000 | 1.08 / 4.3 | | met, at 1,661 operations per cluster CPU second |
| | 20,000 | 1.10 / 4.8 | | missed: 6.5 ms in one site |

Every step also contains the client's and the nodes' improvements since the one before. The rows before the last step are
runs of 22 to 25 s after a short warmup, which leaves more names uncached.

- **Validity is the main step,** but it fails under saturation: once the messages of one get take longer than 3 ms, each
  asks a node again, and the work per operation triples when it is least affordable. Letting lookups of a directory share
  one read removes one of those four. The old shortcut, in which an open reused its thread's last lookup at any age, was
  removed: an `O_PATH` descriptor that is reopened later looks the same.
- **Refreshing ahead** first had a goroutine per kind of key. It is now a read with no waiter, sent by the lookup that
  finds under 1.2 ms of validity left.
- **Fewer processors are cheaper.** At 20,000/s a mount used 285, 327 and 390 µs per operation with 4, 8 and 16. With 3
  and a single reader it saturated at 16,000/s. The default is now at most 6.
- **`GOGC=800` in every process** gave the only run at 20,000/s whose reads were inside the SLO (4.3 ms), at 700 MB per
  mount; its commits missed, at 192 ms, behind the directory lock. The mount uses 200. Its own share of that gain was
  not isolated, because the two runs meant for it lost 8 to 15% of their CPU time to other tenants.
- **Caching directory names in the kernel** was measured and not kept, since it gives stale type errors. At 20,000/s it
  saved 11% of the generator's CPU and collapsed like the others. The guess that the extra lookup was the main cost was wrong.
- **Spinning** for 100 µs doubles one thread's rate on the VM (11,500-12,200 against 5,800-6,200 opens a second) and gains
  nothing on the host (8,200-8,600 against 9,700). It now runs whenever the queue's mean idle time is below that. Letting
  the other readers spin for 30 µs adds about a fifth at 16 threads on both.

### Not built: taking the round trip out from under the directory lock

| Idea | Objection |
| --- | --- |
| Answer a first lookup without asking, and let the open decide | `O_PATH`, `O_EXCL` and `mkdir` are then answered by the kernel from a guess |
| Fail it with `ESTALE`, and hold the retry's unlocked lookup of the parent | not every call retries, and a call has only one retry |
| Read the caller's path from `/proc` to prefetch it | reads other processes' memory, and can block on their locks |
| Fill the kernel's name cache with `READDIRPLUS` from a helper process | 300 MB for 200,000 names, and no help for new files; warm reads reach their limit at about 20,000/s anyway |
| A lease on a directory's set of names | needs prefix leases in the executors |

## From 18,000 to about 30,000

`mount-round-trips.md` has the first steps, which gave 24,000/s. The runs below are `booking.yaml` on the host, 16 s after a
warmup of 6 s unless marked as full, one each. "Wait" is the time for which the host withheld the vCPUs, over the run. A
further six runs had 280 to 740 s of it and carried 9,400 to 26,500/s; they say nothing.

| Step | Rate | Requests to nodes per operation | Warm read | Commit p99 | Wait, s |
| --- | --- | --- | --- | --- | --- |
| Validity from the round trip alone; 5 processors | 30,000 | 1.9 | collapsed | 1,800 | about 18 |
| + the kernel's queue lengthens it, and lookups wait for content | 30,000 | 1.06 | 1.27 / 7.4 | 70 | 24 |
| + 8 processors and 7 readers; generator on 64 | 33,000 | 1.05 | 1.21 / 5.2 | 106 | 2 |
| The same with 12 and 9; generator unchanged | 36,000 | 1.03 | 1.57 / 16.8 | 317 | 8 |
| 8 and 7, full | 30,000 | 1.08 | 1.24 / 5.6 | 54 | 38 |
| + `GOGC` 700 in the mounts, full: **met** | 30,000 | 1.08 | 1.16 / 4.4 | 52 | 5 |
| The same, generator on 64 processors, full | 30,000 | 1.08 | 1.12 / 5.4 | 56 | 19 |
| 8 and 7 | 26,000 | 1.07 | 1.17 / 4.3 | 180 | 8 |

- **A collapsed mount is bound by its readers.** Each answers about 20,000 messages a second, and waking the caller is a
  quarter or more of the mount's time. Four readers carried 26,000 operations/s in the cluster, and five 30,000.
- **More processors cost CPU:** 260 µs per operation with 5 and 300 with 10. They clear the backlog after a stall sooner.
- **The collector's share is not isolated,** because the runs differ in their wait too. A mount allocates about 5 KB per
  operation, so it collected every two or three seconds. The product raises the target only while it is busy, and by a fixed
  size; that form was not itself timed.
- **No clear gain:** no write coalescing, no spinning in the extra readers (10% less CPU, higher p50), `sched_yield` while
  spinning, and more processors for the generator. I had expected its blocked threads to run out of them.
- **The 26,000/s run missed** because commits stalled for 226 ms before the fault. Two full runs had a second with a read p99
  of 22 to 28 ms, 30 s in. Neither cause was found.
- **What is left:** a get is five messages in a row and a release. This kernel has no request that combines them. Its io_uring
  transport and its `wake_here` parameter are off, for the whole machine, and were not tried.

### Calls in a row

A booking is 14 messages that the caller waits for and two round trips before its commit, and took 2.7 to 3.1 ms above the
commit, against 3.0 to 3.9 before and a target of 2. One message is a `GETXATTR` that the kernel sends for every truncating open.
Once a view's reads used their lookups, a transaction that rewrites 100 files fell from 196, 180 and 196 ms to 108, 138 and 144
(alternately, on 6 vCPUs of a busy machine). On the host it takes 125 ms, against 41 through the client: seven messages and a round trip per file.

A hot file takes one message for each name, and the reference none. To make a message cheaper I put the mount and one caller
on one CPU, with the mount in `SCHED_IDLE` so that the caller stays there. A file at depth 2 went from 6,900-8,100 opens a
second to 12,000-13,700, on a busy machine. It was not built: the mount would have to follow its caller between CPUs, and any
other task could preempt it while it holds a lock.

Caching names in the kernel would reach the target, and I looked again for a safe way. A writer can wait out a lease, but the
kernel starts an entry's timeout when the *caller* next runs, so no margin covers a throttled caller.

### Large reads

256 MiB in reads of 1 MiB on the host, three runs each, in MB/s.

| Step | Mount | Share of the reference |
| --- | --- | --- |
| Before, with a cold first run, on another day | 732-1,691 | 25-56% |
| Recycled buffers, and validation ahead | 1,611-1,829 | 49-55% |
| + 8 processors | 1,678-2,018 | 48-59% |
| + a lone thread is answered by the reader itself, which then spins | **2,102-2,285** | **61-70%** |
| + 40 MiB of read-ahead instead of 16: not kept | 2,220-2,364 | 68-74% |
| Huge pages for the heap instead: not kept | 1,993-2,237 | 61-66% |

A MiB takes about 235 µs in the kernel's copy, 40 to 80 µs waiting for its fetch and 140 µs in the caller and the wakeups; the
reference takes 300 µs in all. The longer read-ahead would hold 2.5 times the memory for each stream, in S3 gateways too. `splice`
was not tried: the bytes arrive encrypted, so it would save only the pinning of the source's pages.

One GiB takes as long as through the client: 2,179 against 2,211 ms to write, and 895 against 861 to read again. Rename and
append take one commit at that size (one run).

## Against an in-memory FUSE file system

The mount's share of the reference in `tools/fusebench`, three runs each. The reference's own rate differs between the machines.
The table is from before the section above. After it the host gave 67-78% at one thread and 144-158% at 16, and 40-52% and
129-154% at depth 3.

| | Released, VM | Now, VM | Now, host |
| --- | --- | --- | --- |
| Hot 4 KiB file, 1 thread | 10-13% (depth 2) | 187-212% | 65-84%; 41-54% at depth 3 |
| 16 threads | 7-9% (depth 2) | 58-78% | 189-216%; 133-146% at depth 3 |
| 256 MiB write | 13-39% | 17-43% | 19-45% (403-470 MB/s) |
| 256 MiB read | 21-27% | 17-36% | 25-56% (732-1,691 MB/s) |

Each machine misses 80% in one of the first two rows: the mount needs one lookup more per component than the reference,
which caches names. No work had gone into large files then, because the client moves them at the same speed.

## Overload

The cluster and its three mounts ran on two vCPUs of the VM and the generator on the other six: a small `booking.yaml` at
700/s, then 6,300, 21,000 and 63,000/s for 10 s each, then 700/s. Every operation got a result, with no violation, no
election and 209 MiB in a mount. Throughput was 2,900 to 3,900/s at first and 2,000 to 3,000/s later, so its worst seconds
were at half of the peak. Latency was back at its earlier level 6 s after the load fell; that level was already outside the
SLO on two noisy vCPUs. Nearly all rejections came from the generator's limit of 2,048 threads per mount, not from the
mount. Four earlier attempts were void, because the generator queued the excess and fell 12 to 60 s behind.

## Against JuiceFS

JuiceFS 1.3.4 with its defaults on etcd 3.7.5 (mutual TLS, leader in site 0, data in one unreplicated local directory),
and tierstore, alternately on the VM with round trips of 20, 30 and 40 ms. One Python thread, a 4 KiB file in the root,
p50 in ms over three rounds, at a82f77b.

| | Site 0 | Site 1 | Site 2 |
| --- | --- | --- | --- |
| open, read, close: JuiceFS | 22.1-23.4 | 43.3-45.3 | 54.3-55.0 |
| tierstore | 0.22-0.30 | 0.23-0.27 | 0.19-0.28 |
| create, write, fsync, close: JuiceFS | 115-119 | 218-234 | 268-309 |
| tierstore | 40 | 45-48 | 44-48 |

## Earlier, on the in-memory metadata service

**These figures used the in-memory metadata service** (one node per site), because the real one was not yet available. The 32-core VM was shared, and the reference itself varied from 700 to 5,700 operations/s at one thread, so only ratios within a run mean anything. Nothing here is a figure for a real cluster.

The roofline is `tools/fusebench`: an in-memory go-fuse file system with direct I/O and long entry timeouts, run alternately with the mount. Cells are the mount's share of its rate of open, read and close of a 4 KiB file, three runs each.

| Step | 1 thread | 16 threads |
| --- | --- | --- |
| One reader; every request asks a node | 19-24% | 30-33% |
| That with a read lease of 2 ms | 52-57% | 32-35% |
| + more readers during a backlog | 58-66% | 116-232% |
| + spinning 100 µs for the next request | 153-185% | 115-178% |
| Readers and spinning, without the lease | 25-28% | 42-62% |

The target of 80% is missed without a lease and met with it.

- **The lease is the main step, and it is only as large as `object.ReadLease`.** The rows with a lease set that constant to 2 ms to measure it. That is safe only if the metadata service delays every version's visibility by as much, so it is zero until the service does. Without it `open` and each `read`, including the one that finds the end, take one round trip each.
- **One reader was a wrong guess.** It was meant to save thread handoffs, but a reply costs about 20 µs in waking the caller, which capped the mount at 42,000 messages/s. Readers now join while requests queue up and leave when there are none.
- **Spinning** happens only while no request is blocked, so a mount with commits in flight does not spin.
- **Files that are not hot** cost a LOOKUP too (1,024 files with the lease: 33-53% and 101-135%). The lookup prefetches a small file if the node has it in memory. Such a file gets no entry timeout, which proves that the lookup belongs to the open that follows, so the open needs no round trip. With 256 files and no lease that took one thread from 20-22% to 27-32%; at 16 threads the change was within the noise.

### Large files

The mount moves 1 GiB as fast as the client does: 668 against 685 MB/s reading, and 608 against 617 MB/s writing. That is 30-45% of the reference, below the 70% target; the client had one TLS connection to one node. Sending reads without a copy raised 256 MiB reads from 540-580 to 710-780 MB/s. A 64 MiB heap ballast raised 1 GiB reads from 668 to 820-887 MB/s.

### The booking mix

`booking.yaml` with a tenth of the keys, no fault and 45 ms per commit ran through three mounts at 9,000 and 24,000 operations/s with no violation or failure. An operation averages 5.5 kernel requests and 3.1 round trips. Half of the mount's CPU time goes into waking threads, so its cost falls with load:

| `GOMAXPROCS` | µs per operation at 3,000/s per mount | at 8,000/s | warm read p99 at 8,000/s |
| --- | --- | --- | --- |
| 32 | 600 | 300 | 3.5 ms |
| 4 | 600 | 270 | 4.4 ms |
| 2 | 470 | | |
| 1 | 300 | 130 | 162 ms |

One processor halves the cost but saturates, so the default stays.
