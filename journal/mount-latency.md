# Where the time of the mount's headline goes

This continues `mount-cpu.md`. The target is `booking.yaml` through ordinary calls at 60,000 operations/s with a site down,
inside the SLO. **It is missed.** "The host" has 32 vCPUs of an AMD EPYC of family 25 and Linux 6.18. "The VM" is 20 of the 32 vCPUs
of one of family 26 with Linux 7.3, and other work ran on the rest. Site 1 was killed at the end of the warmup.

## The limit, and the cost before the changes

A get is two lookups, an open, two reads and a release, and its caller waits for five of those. No kernel cache is safe
(`mount-speed.md`). The limit is therefore a server that only answers. I wrote one in C, with 8 µs of work for each message, and an
open-loop caller in C. Two of them on the host used 161 µs for a get, of which 48 are that work, and the callers 132. The Go null
server and the generator use 150 and 152. **So the cost is the kernel's and the hypervisor's, and not Go's scheduler,** which I had expected.

| 189af7c on the host at 36,000/s, µs for one operation | User | Kernel | Limit | Cores at 60,000/s |
| --- | --- | --- | --- | --- |
| Mounts | 124 | 166 | 122: the C server without its work, for 6.5 messages | 17.4 |
| Callers | 36 | 143 | 143: the C caller, for 6.5 messages | 10.7 |
| Nodes | 96 | 67 | Not counted | 5.9 to 9.8; most of it does not grow with the rate |
| **All** | 256 | 376 | 265 | 34 to 38 |

An operation has 12.3 context switches and 3.7 interprocessor interrupts. Of all CPU time on the host, 29% was idle, 14% waking
a thread, 9% switching threads and 2% kernel spin locks. No other function had more than 1.5%, and `unfair.Mutex` had 0.7%.

## The slowest 1%

A temporary build logged the clock at each system call of a get, and at the arrival and the reply of each message. They were
joined by thread ID. Cells are the mean µs of the warm reads in each range, at 30,000/s on the VM, in one run.

| Waiting for | Typical: 700-870 µs | p95 to p99: 2.1-5.3 ms | Slowest 1%: 5.3-38 ms | Share of those in which it is the largest part |
| --- | --- | --- | --- | --- |
| The generator to start the call | 226 | 942 | 2,084 | 21% |
| A reader of the device, with the caller's own wakeups and the directory's lock | 338 | 1,272 | 5,666 | 59% |
| The caller to run after a call's last reply | 146 | 396 | 559 | 3% |
| A node | under 15 | 236 | 584 | 8% |
| Handlers that do not block | under 60 | under 2% each | under 2% each | |

A mount was collecting during 19% of the slowest reads, and without those the p99 was 4.7 ms instead of 5.3.

**Why threads wait while cores are idle.** In one second of `sched_switch` and `sched_waking` events at 26,000/s on the VM, nearly every
wait above 0.7 ms was in the run queue of a busy CPU, and in most of them two or more CPUs were idle. The kernel put 49% of a mount's woken threads
and 43% of the nodes' on the waker's own CPU. A mount's readers and the nodes' threads each spend a CPU's worth of time in runs above 1 ms, and
a woken thread does not preempt them. I infer that this is the kernel's limit on its search for an idle CPU, which shrinks as the machine
fills (`SIS_UTIL`). These kernels also have a setting `sched_vcpu_pack`, which I did not change. It fits the SLO being lost near 22 busy cores
through every interface, so **the usable machine is about 70% of its cores.**

## Changes

Settings were switched every second of one run, in rotation. A cell has the median p50 and the range of the p99 of warm reads over the seconds
of one setting, in ms.

| Setting | Host, 32,000/s; it withheld 2.8 cores | VM, 26,000/s | Decision |
| --- | --- | --- | --- |
| A reader joins after four requests in a row; 8 readers | 1.26; 4.6-114, median 6.7 | 0.79; 2.8-6.8, median 4.6 | |
| **After two; 12 readers** | 1.07; 3.8-41, median 5.2 | 0.71; 2.3-6.5, median 3.5 | Kept, for two different threads. It costs up to 8 µs |
| + each reader spins and yields for up to 30% of its working time | 1.00; 4.8-20, median 7.1 | | Dropped: 43 µs more in the mounts |
| + a reader that blocks is replaced at once | 1.41; 7.2-64 | | Dropped: 86 µs more |
| The same without yielding | 1.82; 13-38 | | Dropped |
| Idle readers wait on a futex of their own, instead of a channel | | 0.72; 3.1-5.3, median 3.8 | Dropped: 14 µs more |
| A blocking request leaves its thread to the next reader | | 0.69; 2.6-11, median 4.7 | Dropped |
| 64 or 160 processors in the generator | | 0.75, 0.72; medians 5.6 and 4.5 | Dropped |
| The generator's calls release their processors (`entersyscallblock`) | 1.37; 6.2-14, against 1.42; 5.3-31 | | Dropped: 35 µs more in the generator |
| + each of its workers keeps a thread | The first row | | Dropped: no clear gain, and it crashed in an overload, probably from too many threads |
| Huge pages for the mount's heap | | 94 + 123 µs against 92 + 120 in another run | Dropped |

The two readers' settings were not measured apart. The generator is unchanged.

**Allocations.** `Tree.CompleteAccess` took a pointer, which moved the entries of every lookup to the heap, and the length check of a
name built a string. Those were 33 of 162 MB in an allocation profile. The gain in time was not measured by itself.

### Other request loops, in C

On the host, 1.2 s for each row. Cells are the server's and the callers' µs for a get, then p50 and p99 in µs.

| Readers of each of two servers | 36,000/s | 60,000/s |
| --- | --- | --- |
| One polls, and up to 7 join, as in the mount | 161 + 132; 622, 1,187 | 166 + 131; 575, 1,280 |
| 8 block in `read` | 275 + 301; 900, 2,855 | 196 + 198; 746, 2,864 |
| 4 always spin | 222 + 122; 416, 640 | 133 + 110; 515, 3,161 |
| Only the last one polls | 161 + 136; 617, 1,292 | 170 + 123; 580, 1,446 |
| The same in `SCHED_IDLE` | 143 + 154; 496, 912 | 140 + 130; 594, 1,949 |
| The same with 30 µs of spinning, at normal priority | 198 + 131; 521, 2,003 | 197 + 123; 458, 2,056 |
| That, with the callers confined to 6 CPUs | 199 + 108; 439, 696 | 176 + 84; 667, 2,745 |

Dedicated blocking threads are the worst: every message wakes one. Spinning wins only on an otherwise empty machine. What saves time is
that the callers' CPUs never halt, which the mount cannot arrange. FUSE over io_uring was not tried again: `fuse.enable_uring` is off by default,
so it cannot serve a figure with default settings.

## After the changes

On the host, with the other changes of the client and the nodes up to ea9444ac. Runs had 8 s of warmup and 10 to 18 s of load, and count from 5 s
after the kill. The rows of 189af7c had 4 s and 12 s. **Each row is one run, and the commits did not alternate.** None had a violation.

| | Offered | Warm read p50, p99, ms | Commit p99, ms | Mounts, callers, nodes, µs | Cores withheld | SLO |
| --- | --- | --- | --- | --- | --- | --- |
| 189af7c, `mount` | 36,000 | 1.4, 17.7 | 96 | 295, 184, 158 | 2.1 | Missed; profiled for 2 s |
| | 36,000 | 0.95, 9.1 | 62 | 290, 179, 163 | 0.1 | Missed |
| | 45,000 | Carried 40,900 | 2,073 | 309, 190, 145 | 1.5 | Void |
| ea9444ac, `mount` | 36,000 | 0.87, 3.4 | 50 | 277, 177, 157 | 0.2 | **Met** |
| | 42,000 | 1.3, 10.3 | 67 | 278, 173, 145 | 0.6 | Missed |
| Half the keys | 42,000 | 1.1, 5.8 | 61 | 277, 173, 142 | 0.4 | Void: an earlier backlog |
| Half the keys | 38,000 | Carried 29,500 | 2,816 | 347, 242, 152 | 7.0 | Void |
| `mount-direct` | 120,000 | 540, 812 | 958 | 66, 42, 79 | 4.1 | Void |
| With a cache of 512 MiB | 120,000 | 0.58, 13.7 | 109 | 53, 40, 84 | 1.6 | Missed |

At 42,000/s the host shows the same run queues as the VM, with two thirds of a mount's wakeups on the waker's CPU. A woken thread waits for 78 µs on
average in the generator, 112 in a mount and 120 in a node. The table of the slowest 1% was repeated only on the VM, at 26,000/s with the readers' new
settings: the wait for a reader was the largest part in 38% of those reads instead of 59%, the generator in 20% and a node in 31%.

These settings were rotated at 36,000/s with 30% of the keys, for six seconds each. That run as a whole missed the SLO, at 5.5 ms.

| Setting | Warm read p50, ms | p99 of each second, ms | Mounts, callers, µs | Decision |
| --- | --- | --- | --- | --- |
| None | 0.89 | 2.9, 2.9, 3.8, 4.0, 4.1, 20 | 276, 181 | |
| The mounts' time slice is 400 µs | 0.86 | 2.6, 3.2, 3.3, 3.6, 4.1, 13 | 276, 179 | Within the noise |
| + a reader yields after each reply | 0.86 | 2.6, 3.1, 3.5, 3.9, 3.9, 5.0 | 287, 179 | Within the noise |
| The generator is confined to 10 CPUs | 0.80 | 2.0, 2.8, 2.8, 3.0, 3.3, 20 | 277, 155 | Not built: it improves only the benchmark |
| To 9, and the cluster to the others | 0.75 | 2.1, 2.4, 3.0, 3.1, 3.7, 5.0 | 273, 152 | The same |

Slices of 100 µs for the callers, or of 5 and 10 ms for mounts and nodes, showed nothing in two noisy runs. With direct calls at 120,000/s, 96 processors in the
generator gave a p50 of 0.43 ms against 0.54, and a median p99 of 9.6 against 12.3. That was six seconds each of a void run, and is worth a repeat.

## What stands in the way

- **Ordinary calls:** 60,000/s needs about 33 cores, and the SLO ends near 22. The limit's 265 µs alone are 16 cores, and the nodes take 6 more.
  That leaves nothing for the mount's handlers, which take 155 µs with their reads from nodes. Their profile is flat: lookups are 18% of a mount, opens 6%,
  reads 5%, replies from nodes 8% and Go's scheduler 6%. Walks are 4% and `GetCached` 4.5%, within those.
- **Direct calls:** an operation takes 180 µs, so 180,000/s needs 32 cores. The nodes are 47% of that.
- **A backlog is slow to end,** because the SLO's rate is over 80% of the highest. In one overloaded run on the VM, 5% of a mount went into listing mount namespaces.
- **Not measured:** `applications.yaml` and deep paths, which pass through the same readers and lookups.
