# FUSE over io_uring

A third of a busy mount's CPU time went into the write that wakes a caller on another CPU. With io_uring the kernel has a queue per CPU, which made a stand-alone C server 2.3 to 9 times cheaper. The target was 70,000 operations/s of `booking.yaml` inside the SLO. **It was missed:** the best run inside the SLO had 45,000/s, and the machine saturates near 54,000/s.

"The VM" has 8 vCPUs and Linux 7.3, and wakeups are very slow on it. "The host" has 32 vCPUs and Linux 6.18.44. Cluster runs use `booking.yaml` with a tenth of the keys and a warmup of 3 s, so they compare variants and are no headline. None had a violation.

## What the kernel does

From `fs/fuse/dev_uring.c` and `dev.c` of a 7.3 tree, `dev_uring.c` of an older one, and tests on both machines.

| Fact | Consequence |
| --- | --- |
| The transport is fixed at `INIT`, and callers wait until every possible CPU has a queue | The supervisor first tries the instances, the affinity and the memory, and otherwise uses the device |
| A request holds its entry, with 1 MiB of address space, until the reply. Entries cannot be removed | A queue grows by 16 entries, within a shared limit. The memory is sparse, and large payloads are freed after 10 s or above 128 MiB |
| Only a commit takes a request from a queue's backlog; a registration does not | An unlock could wait forever behind blocked lock calls. Each new entry gets a probe to commit |
| A dead server's requests are not failed, and their entries keep their addresses | The entries lie in a memory file that each worker maps at one address. The next worker fails the requests that were begun and serves the others |
| A dead server's available entries stay until its io_uring is freed, and fail their requests with `ECANCELED` | A crash test got that after the worker had exited. With a pending futex wait the thread's exit withdraws them: 80 of 80 crash tests passed. A worker that stops fills them with probes, and loses no request |
| Before 6.18.39 and 7.1.4 such a request was never ended | Those kernels get the device. Testing the protocol version instead was wrong: it excluded the host |
| An interrupt cannot be answered with `EAGAIN`, and none is sent for a signal that precedes the delivery | Early interrupts are remembered. After 200 ms a waiting caller's state in `/proc` shows whether it has had a signal |
| `RELEASE` is not ordered with the requests of other CPUs | Several readers of the device did not keep that order either. Lock calls wait 20 ms for it |
| A reply takes effect at the next `io_uring_enter` | `ReleaseData`, from which page drops are timed, runs after that call |

A probe is the kernel's answer to `FUSE_NOTIFY_RETRIEVE` of a hidden file, which an inotify watch keeps cached. A `statfs` would need a path or a descriptor that keeps the mount busy, and a worker that was killed during it could not exit.

## Running Go handlers on a pinned thread

A handler learns only halfway that it must block, and the queue needs its thread back.

| Option | Verdict |
| --- | --- |
| A goroutine per request | Two wakeups across CPUs per message, which is the cost to be removed. Not built |
| Leave the thread to the handler and pin another | The kernel delivers to the thread that committed the entry. Not built |
| **Run the loop in a coroutine** (`iter.Pull`), with preemption disabled around the switch | The thread stays and the handler's stack leaves. A request that does not block makes no switch |
| Give up the processor while waiting (`entersyscallblock`) and add none for the queues | Warm p50 of 27-108 ms against 1.7-2.0 on the VM, four runs each. Not kept |

## Measurements

`tools/fusebench -depth 2` on the VM, three alternating rounds of two runs, before the shared record cache:

| | `/dev/fuse` | io_uring |
| --- | --- | --- |
| Open, read and close per second, 1 thread | 1,030-1,789 | 2,709-4,409 |
| 16 threads | 18,676-21,147 | 27,473-36,517 |
| 64 MiB write, MB/s | 168-212 | 168-200 |
| 64 MiB read, MB/s | 289-560 | 283-694 |

At 3,000 operations/s on the VM, four runs each, warm p50 fell from 2.1-4.6 to 1.2-2.0 ms and the callers from 0.83-0.93 to 0.68-0.71 cores. But the three mounts rose from 1.41-1.45 to 1.66-1.73 cores, so a light load saves no CPU. The runtime's monitor thread takes 18% of that, polling the processors of the waiting threads.

On the host, with site 1 killed, 10 s, one run each:

| Variant | Offered | Carried | Warm p50 / p99, ms | Cores: mounts, generator |
| --- | --- | --- | --- | --- |
| `/dev/fuse`, before the record cache, two runs | 30,000 | 30,000 | 1.5-2.9 / 12-22 | 8.4-8.9, 4.6-5.6 |
| | 45,000 | 40,000-41,100 | 62-88 / 192-217 | 11.3, 8.0 |
| io_uring, before the record cache | 30,000 | 23,100 | 232 / 809 | 8.7, 4.2 |
| | 45,000 | 27,500 | 150 / 265 | 11.5, 5.7 |
| `/dev/fuse` with the record cache and `unfair.Mutex`; the host withheld CPU time | 45,000 | 37,200 | 244 / 632 | 10.7, 7.9 |
| io_uring with both | 45,000 | 41,300 | 65 / 308 | 12.4, 6.9 |
| + `unfair.Mutex` in the holder and the transport: not kept | 45,000 | 40,700 | 49 / 625 | 12.7, 6.9 |
| That with a time slice of 300 µs | 45,000 | 43,500 | 7.6 / 113 | 13.7, 7.0 |
| That with `GOGC=off` instead | 45,000 | 41,000 | 73 / 151 | 12.8, 6.9 |
| That with neither | 70,000 | 44,800 | 101 / 149 | 11.9, 6.0 |

- **The first version was slower than the device on 32 CPUs,** which 8 had not shown. A quarter of its time went into parking and waking locked threads. The profile suggests a `sync.Mutex` in starvation mode, which stays locked during each such wakeup. `unfair.Mutex` spins and is never handed over. Its gain was not separated from that of the record cache.
- **Two locks remain.** `nodeTable.mutex` and `volume.mutex` make up most of the block profile, and spinning is 14% of a saturated mount. A pinned holder that is preempted cannot move to another CPU, which the short slice mitigates. The next step is to take both off the path of a hit.
- **Commit p99 is about 2 s or more in every saturated run,** on both transports. The kernel's directory lock was estimated to saturate at 42,000/s, and is the suspect. That was not confirmed.

## Pinned threads and shared locks

**The roofline.** At saturation on the host an operation takes 250-300 µs in the mounts, 110-123 in the generator and 82-90 in
the nodes. 70,000/s would need 31 to 36 cores with none idle. The wakeup of the caller alone is 12% of a mount, and
`io_uring_enter` 23%.

**The longest holds were page faults.** I timed each hold of the two locks on the VM, with gets only. `openCommitted` held
`volume.mutex` for 101 ms a second at 14,000/s, 73 of them in holds above 30 µs, and the profile showed `mcentral.grow`. Files,
handles and nodes are now allocated before the lock: 5 ms and none at 12,000/s. That second run had a quieter host and the
client lease of 12 ms, so the gain in latency is not isolated.

**Trimming stalled each queue for about 30 ms** in one execution trace: `MADV_REMOVE` of all its entries, every 10 s. A queue
now trims one entry every 50 ms. That was not timed by itself.

The rest was measured with both changes, one run each, with site 1 killed. The host had a quarter of the keys, 4 s of warmup
and 9 s, and its mounts had huge pages and ran the record cache's maintenance inline. The VM had a tenth and 9,000/s. Cells
are warm p50 / p99 in ms, then the mounts' µs per operation.

| Variant | Host, 45,000/s | VM |
| --- | --- | --- |
| Neither of the next two | 1.81 / 22.7; 290 | |
| A waiter for `unfair.Mutex` blocks on a futex for 2 ms before it parks | 1.06 / 11.8; 285 | 1.58 / 22.7; 296 |
| Queue threads at nice -20 | | 1.01 / 28.4; 293 |
| **Both: kept** | | 0.84 / 7.9; 287 |
| Both, and `unfair.Mutex` in the holder, the transport and elsewhere | 0.63 / 3.4; 260, inside the SLO | 0.78 / 5.9; 274 |
| Both, and huge pages | | 0.65 / 4.3; 249 |

- **More `unfair.Mutex` was not kept,** because nodes share that code and were not measured with it.
- **Huge pages were not kept,** though they saved 13% here and 15% in another pair: see `request-path.md` for their stalls.
- Offered 58,000/s, the host carried 53,100-54,700/s on about 25 cores. Two of three runs fell steadily behind without
  rejections, which suggests the generator. That was not confirmed.

| Not kept | Result on the VM |
| --- | --- |
| `SCHED_IDLE`, so that the caller wakes on the same CPU: always, while waiting, or for the reply | No clear saving of CPU time; warm p99 of 191, 116 and 567 ms against 83 |
| `SCHED_FIFO` | Like nice -20: p99 of 9.4 and 8.8 ms against 12.8 |
| No pinning | No difference, on a busy host |
| A lock-free cache of open files and directories, for a third of the acquisitions of `nodeTable.mutex` | 100, 103, 106 µs per get against 93, 106, 109. Not tried on the host, where waiting for locks is a quarter of a mount's time |

### `applications.yaml`

Only warm reads miss their limit. An operation is 11.5 messages, of which 6.4 are lookups. A rename is one commit of 37 ms, a
directory's `fstat` waits 1.6 ms and a listing 2.6 ms, so none of them was changed. On the host at 20,000/s, built as above:

| | Warm p50 / p99 | Commit p99 | Rename or booking p99 | SLO |
| --- | --- | --- | --- | --- |
| `/dev/fuse`, a quarter of the keys, 9 s | 1.17 / 3.7 | 46 | 102 | met |
| io_uring at nice 0, all keys, 22 s, profiled for 2 s | 1.69 / 12.5 | 65 | 119 | missed |

### An overload of deep paths

A tenth of `applications.yaml` at 10,000/s on the VM, for 7 s. Cells are operations carried per second. The host withheld 0.4 to
0.8 cores in the first two rows, and at most 0.1 in the others.

| | `/dev/fuse` | io_uring |
| --- | --- | --- |
| Before | 2,532 | 791, 2,033 |
| An inherited mode uses all the ancestors of one reply: kept | 3,099, with a quarter of the node reads | 1,734, 1,116 |
| The same again | 4,211 | 3,231 |
| + blocked requests share their reads of directories: not kept | 4,131, 4,273 | 1,881, 2,703, 1,673 |

**io_uring still collapses here,** at nice 0 too, with ten times the device's node reads. My guess is that the device leaves its
backlog in the kernel, while the queues accept all of it and starve the goroutines that receive the leases.

## The device's three spin times

`tools/fusebench` on two VMs, six runs each, before the record cache. Each row compares runs on one VM.

| Removed | Measure | With | Without |
| --- | --- | --- | --- |
| The poller's 100 µs | Opens per second, 1 thread | 1,030-1,789 | 773-1,834 |
| The other readers' 30 µs | 16 threads | 17,834-27,321 | 21,797-23,996 |
| 400 µs after a large reply | Read, MB/s | 524-802 | 321-1,036 |

All three are within the noise there, and at 3,000 operations/s the first two cost 0.01 to 0.02 cores. That does not refute the gains in `mount-speed.md`: wakeups on these VMs probably take longer than the 100 µs above which spinning switches itself off. They stay until a faster machine repeats this result.
