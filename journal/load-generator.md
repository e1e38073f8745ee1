# The load generator

## Problem

Latency counts from the scheduled send time and the target for a warm read is 0.2 ms, so the generator's own delay and CPU time are part of every figure.
`go test ./internal/bench -run XXX -bench Generator -benchtime 1x` measures both against a store that answers at once. Single runs, on a shared
32-core virtual machine:

| Step | 10,000 ops/s: CPU per operation, p50, p99 | 500,000 ops/s |
| --- | --- | --- |
| First version: 100 µs grid, records appended to their key's shard, idle workers under a mutex | 101 µs, 0.10 ms, 0.78 ms | 18 µs, 0.44 ms, 453 ms |
| Grid of about 8 operations; lock-free idle stack; records staged, then moved to shards in batches | 29 µs, 0.14 ms, 0.29 ms | 8.7 µs, 0.13 ms, 1,339 ms |
| Records move to shards only after the run; the heap ballast is allocated before it | 28 µs, 0.13 ms, 0.97 ms | 8.3 µs, 0.11 ms, 0.25 ms |

The changes within a row were not measured apart. The grid explains the left column, since it is unchanged at 500,000.

- Sharding by key looked free, but a hot key is one shard: a quarter of the first profile was its mutex.
- The second row's 1.3 s came with 4.6 s of `memclr` in the profile. The ballast was being cleared after the start time had been fixed.
- About 0.1 ms remains in every latency: two thread wakeups on this virtual machine. Spinning would hide it, at a core per lane, and was not tried.
- Go's timers were not used for pacing, because the runtime sleeps in whole milliseconds when idle. A lane slept with `nanosleep` on a locked thread, and now waits for a timerfd.

## Garbage collections

Above 100,000 operations/s of `booking.yaml`, every collection in the generator stalled all operations, and the burst that followed
overflowed the client's windows. That, not the cluster, limited the rate inside the SLO. `GODEBUG=gctrace=1` showed three quarters of the
marking done by assists, while only 1 MB was allocated. Single runs on 32 vCPUs, at 140,000 to 220,000 operations/s:

| Attempt | Warm-read p99 of a second with a collection |
| --- | --- |
| A ballast for about 15 s of allocation | 145-234 ms |
| Collect at three quarters of the goal, so that no assist is needed (`ba3d471`) | 141-172 ms |
| Collect on all 32 Ps, and end idle workers (`cbc0bba`) | 48-436 ms |
| A ballast for the whole run, up to a minute and a third of the memory (kept) | No stall in three runs at 180,000. One at 200,000 had 234 ms in its last second, probably a collection |

I had blamed the pacer, whose trigger was 4 MB below the goal. The likelier cause is that a goroutine's first allocation in a cycle
assists with at least 64 KiB of scanning, so a few thousand goroutines do all of the marking before any of them proceeds. An application
with as many concurrent calls will see its own collections in its latency; the published figures leave them out.

## New pages

The ballast had a cost that I had taken for a noisy host. A run that never collects allocates only new pages, 3.8 KB for each operation. These virtual machines
return free pages to their host, and provide new ones at 220-270 MB/s to a thread, against 1,400 for pages that were just in use. That is 16 µs for each operation, as much as all its other work. In
episodes the generator fell to about 60,000 operations/s, at 100,000 to 300,000 offered. I infer that it had used up the recently freed pages. It then ran 10 s late and sent calls that could only time out.

- `Client.Borrow` reads without a copy, and recycles the reply's buffer. Reading into a caller's buffer would have kept a copy, and a buffer for each waiting call.
- The generator touches 1,300 bytes for each operation during the preload, and frees them just before the run.
- A memory limit replaces the ballast. With a ballast the runtime's scavenger would return those free pages during the run.

## A starved generator

With `crowded.yaml` on 300 nodes and 8 cores, the generator fell 10 s behind. It then sent only operations that were about to time out, so almost none succeeded, and the overload lasted
10 s longer than the schedule. No real load behaves so. Once it has been 1 s late for 2 s, later operations now fail without being sent. The run is void either way.

## A mount run needs its own process

Undoing a fault starts nodes. A child process inherits every open descriptor until `exec`, and closing a FUSE descriptor sends FLUSH, which commits. A
`put` between `open(O_TRUNC)` and `write` would commit an empty file, and the checker would report a torn value that the benchmark itself caused. We
reasoned this out before it happened. Holding `syscall.ForkLock` across each write would have stalled all writers behind one slow commit. So the coordinator
reaches generators through `net/rpc`, and a mount run uses a child process. Several machines then cost only TLS and a clock comparison.

## etcd's delays

etcd advertises one peer address to all members, so a proxy in front of it cannot give 20, 30 and 40 ms to different pairs. Each member instead gets its own
HTTP CONNECT proxy through `HTTPS_PROXY`, which TLS passes through. Measured round trips were 20.6, 30.9 and 40.8 ms.

## The operations and distributions at `71639a7`

| `type` | Operation | On the mount | Through S3 |
| --- | --- | --- | --- |
| `get` | Read an object | open, read to the end, close | GET |
| `range_get` | Read `length` bytes (64 KiB) at a random offset | open, pread, close | GET with Range |
| `put`, `create` | Replace an object; write a new key | open, write, close | PUT |
| `delete` | Delete an object | unlink in `.txn` | DELETE |
| `list` | List `limit` keys (100) from a drawn key | readdir from the first key | ListObjectsV2 |
| `update` | Read and replace one object atomically, or create it | `.txn` | GET, then PUT with If-Match |
| `transaction` | `reads`, `updates` and `creates` on distinct keys | `.txn` | Uses the Go client |
| `reserve` | Read one seat, then take or release it by byte condition and patch, with `creates` | `.txn` | Uses the Go client |

`calls` adds system calls to an operation on the mount. Other interfaces ignore it.

| In `calls` | Types | Effect |
| --- | --- | --- |
| `fstat` | `get`, `list` | Follows the open. A file's size must equal the bytes read, unless a second `fstat` shows a change |
| `fsync` | `put`, `create` | Precedes the close |
| `rename` | `put`, `create` | Writes a temporary file in the same directory and renames it. That is two commits, so the class is `transaction` |

A dataset with `files_per_directory` divides its keys among subdirectories, and takes no new keys. A `list` then covers one subdirectory.

Conflicts are retried for 5 s, or 30 s on objects over 1 MiB. An operation times out after twice that.

| `keys.distribution` | Parameters and defaults |
| --- | --- |
| `uniform` | The default |
| `zipf` | `theta` (0.99), which may be above 1 |
| `latest` | `theta` (0.99) over recency. It includes keys that are being created or were deleted |
| `hotspot` | `hot_fraction` (0.9) of the draws go to `hot_keys` keys. Below 1, `hot_keys` is a share of the keys (0.1) |

- Operations on a dataset share one mapping from rank to key, so hot reads and hot writes collide. `shift_every` on any of them moves it for all.
- `site_affinity` is the chance of drawing from the client's home third of the keys. The other draws are from all keys.
- Only `latest` draws created keys, unless the dataset's `count` is 0.
- `size.distribution` is `fixed` (`median`), `uniform` (`min`, `max`) or `lognormal`. Sizes are redrawn on each write, and sizes under 16 bytes become 16.
- Values are incompressible. Each 8-byte word names the writer and is a checksum of the key, the writer and the offset.
- In a dataset with `reserve`, every 4 bytes after the first word are a seat that names its holder, or the operation that released it.
