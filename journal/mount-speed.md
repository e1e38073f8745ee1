# The mount's speed

**All figures used the in-memory metadata service** (one node per site), because the real one was not yet available. The 32-core VM was shared, and the reference itself varied from 700 to 5,700 operations/s at one thread, so only ratios within a run mean anything. Nothing here is a figure for a real cluster.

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

## Large files

The mount moves 1 GiB as fast as the client does: 668 against 685 MB/s reading, and 608 against 617 MB/s writing. That is 30-45% of the reference, below the 70% target; the client had one TLS connection to one node. Sending reads without a copy raised 256 MiB reads from 540-580 to 710-780 MB/s. A 64 MiB heap ballast raised 1 GiB reads from 668 to 820-887 MB/s.

## The booking mix

`booking.yaml` with a tenth of the keys, no fault and 45 ms per commit ran through three mounts at 9,000 and 24,000 operations/s with no violation or failure. An operation averages 5.5 kernel requests and 3.1 round trips. Half of the mount's CPU time goes into waking threads, so its cost falls with load:

| `GOMAXPROCS` | µs per operation at 3,000/s per mount | at 8,000/s | warm read p99 at 8,000/s |
| --- | --- | --- | --- |
| 32 | 600 | 300 | 3.5 ms |
| 4 | 600 | 270 | 4.4 ms |
| 2 | 470 | | |
| 1 | 300 | 130 | 162 ms |

One processor halves the cost but saturates, so the default stays.
