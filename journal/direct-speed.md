# The speed of direct calls and of the preload library

This continues `direct-calls.md`. The targets were `booking.yaml` with a site down, inside the SLO, at 120,000 operations/s through
`mount-direct` and 100,000 through `mount-preload`. **Both were missed.** `mount-direct` now carries 120,000/s, but its best warm read
p99 was 5.1 ms. `mount-preload` reached 4.9 ms over all sites at 80,000/s, and still missed the SLO, which holds per site.

The host has 32 AMD EPYC vCPUs, and the VM has 8 and about a third of the keys. Both use `/dev/fuse`. Host runs had 7-8 s of warmup and
12-14 s of load, with site 1 killed after 1-3 s. Costs cover 4 s, from 5 s after the kill. **Every row is one run.**

## Costs and roofline

| Per operation, on the host | `mount-direct`, 120,000/s | `mount-preload`, 80,000/s |
| --- | --- | --- |
| Kernel messages | 0.41: 0.34 gets, 0.074 commits | 1.33. At 7 per put and 24 per booking, writes are 0.89 |
| Gets from shared memory | 63% | About half, by subtraction |
| Reads from a node, apart from a direct commit's first | 0.31 | 0.43 |
| CPU of callers, mounts and nodes, µs | 41, 58, 77 | 76, 105, 94 |
| Rate that would fill 32 vCPUs | 182,000 | 116,000 |

Five of six gets that miss the segment also miss the mount's cache of 128 MiB, so a larger segment would gain little. The warm read
p99 passed 5 ms at about 22 busy vCPUs, and so at about 70% of those rates. By that measure the library needs 220 µs instead of 275.
Its puts and bookings are ordinary calls (`preload-library.md`), and are two thirds of its messages.

Before the changes, a mount spent 16% of its time in Go's scheduler, 14% in replies, 12% in reading the device, 12% in commits and 10% in
publishing. A caller spent 28% in futex calls, of which the runtime's monitor thread made about half as it took processors from blocked
calls. No mutex or block profile was taken.

## The collapse

A client's lease lasted 4 ms, and shared memory offered it only until its renewal was due, two round trips earlier. Once replies took
2 ms, hot reads therefore became calls and then reads from nodes, which kept the replies that slow. The cold caches of a warmup were enough
to start this.

| Change | VM, 25,000/s: messages, node reads per operation | Host, 120,000/s: warm read p50 / p99, commit p99, ms |
| --- | --- | --- |
| None | 0.97, 1.10; never recovered | 7.05 / 359, 472 |
| A client lease of 12 ms | 0.48, 0.36 | |
| + the next two together | 0.43, 0.28 | 0.45 / 6.4, 71 |

- **A lease that lookups keep renewing is shared until its end.** Without it, on the VM at 18,000/s: 0.51 messages instead of 0.43.
- **A fetched file is shared only if the caller will repeat the get.** At the measured miss rate the ring wrapped about once a second.
  Without it: 0.45 messages and 0.36 node reads instead of 0.43 and 0.29. Unrelated variants ranged from 0.43 to 0.49 messages, so these two
  ablations are weak. The library sets the flag, since it validates each `read`.
- **A key's dependents are a linked list instead of a map.** It was not measured by itself. Publishing is now about 1% of a mount on the VM.
- **The generator allows 4,096 direct calls per mount.** With 2,048 it rejected 600-9,600 operations itself at each failover.

The longer lease costs a write up to 12 ms instead of 4 when a client that holds its key is paused. That was already the bound for nodes.

## Collections

With a full cache a mount has 260-330 MB live, so its allowance of 768 MiB rounded down to the normal 200%. It marked for 33-105 ms
every 4-6 s, which is more than the 1% that a p99 may ignore. At 500% it collected once instead of three times up to 10 s into the
load. The effect on latency was not isolated, because the host was starved:

| Host | vCPU wait, s | Warm read p99, commit p99, ms | Rejected, with the warmup |
| --- | --- | --- | --- |
| `mount-direct`, 120,000/s | 224 | 13, 86; void | 55,932 |
| + `entersyscallblock` | 377 | Collapsed | 198,780 |
| + 500% | 41 | 11.6, 110 | 0 |
| + cache maintenance inline | 85 | 58, 194; void | 0 |
| `mount-preload`, 80,000/s, 500% | 3 | 4.9, 74 | 0 |
| + more processors in the generator | 10 | 6.3, 93 | 1,744 |

## Tried and dropped

| Idea | Result |
| --- | --- |
| One more generator processor per 800 operations/s, since a blocked call keeps its own for up to 10 ms | Warm read p99 6.4 ms with and without; 5-8 µs more per operation. The run without was void |
| `mountfs` releases its processor before a commit, by `runtime.entersyscallblock` | 5.1 against 6.4 ms, on a quieter host; worse on the VM. Worth a repeat, but it needs a `linkname` |
| The same before gets too | 11 µs more per operation; p50 0.27 against 0.45 ms |
| The record cache's maintenance inline or on a timer, instead of a goroutine | Mounts on the VM: 83 and 79 µs against 77-81 |
| The library first opens without `O_CREAT`, to avoid the directory's exclusive lock | Commit p99 163 against 94 ms |
| An `ioctl` buffer of 8 KB instead of 16 | Lost in the noise of a saturated VM |

## Python

A hot read of 2 KiB on the VM, in three alternating runs, took 13.2, 13.8 and 14.2 µs with the library, of which the mount took 1.9.
ext4 took 10.4, 11.3 and 11.8: 1.20 to 1.27 times.
