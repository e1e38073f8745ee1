# The cost of a read on nine nodes

## The table of cached records

A get through a mount looks up about 14 keys in the client's table, which was 6% of the mount's CPU time, and otter's maintenance goroutine woke a thread for 4% more.
In the benchmark's generator the table took 7%. `cachelease.MemoryTable` replaces it: a hit follows two pointers and, once a key has 15 hits, writes nothing.

Zipf with θ 0.99 over 200,000 keys, one goroutine, on shared processors. Each cell has the share of misses with one lookup for each read, and with four.

| Policy | Room for 5% of the keys | For 20% | ns for each read, with four lookups |
| --- | --- | --- | --- |
| otter (W-TinyLFU) | 26.0, 27.4 | 16.1, 16.9 | 660-710 |
| CLOCK with counts up to 15, which each pass lowers | 30.0, 30.8 | 16.8, 16.9 | 350-400 |
| The fewest hits of eight; counts halve in one of 8 passes | 31.4, 30.6 | 16.9, 16.6 | 250-290 |
| **In one of 32 passes** | 28.1, 28.1 | 16.0, 16.0 | 340-390 |
| In one of 64. It follows a shift of the hot keys more slowly | 27.8, 28.0 | 16.1, 16.1 | 380-420 |

I expected a set-associative table to do, since a cache may drop anything. But a holder that misses a key which is still present would skip its invalidation, so lookups must be exact while the table grows.

## Where the time goes

`booking.yaml` through the Go client with site 1 down, at `e7022450` on 32 vCPUs, 6 s of warmup and 20 s measured. One run each.

| Operations/s | Variant | Disk, MB/s | µs for each operation: nodes; generator | Warm read p99, ms | Commit p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| 200,000 | | 405 | 57; 27 | 9.2 | 97 / 345 |
| | No disk cache | 390 | 61; 28 | 7.3 | 72 / 318 |
| | Data on tmpfs | | 71; 31 | 3.5 | 46 / 68 |
| 300,000 | Data on tmpfs | | 59; 31 | 897, and 5% failed | 414 / 1,069 |
| | And `huge_pages` | | 52; 25 | 238. From the fifth second, all reads had 10-35 in most seconds | 51 / 322 |
| | `huge_pages`, on the disk | 651 | 52; 29 | 1,011, and 6% failed | 220 / 3,115 |

So the shared disk decided the rate, and the disk cache is only a tenth of what the nodes write. I had expected it to matter. tmpfs overstates the nodes' time: it lacks
`RWF_NOWAIT`, so every read of a file goes to a worker.

The client answered 68-70% of the reads. Of the others about 45% came from memory, 20% from the disk cache and 37% from a block. Shares of the nodes' CPU time, from `perf` at 80,000 operations/s on 10 vCPUs:

| Part | Share | Hops |
| --- | --- | --- |
| Decoding, the executor's lookup, the binding, the memory cache and the reply | 4% | One |
| Reads from blocks, with their sockets and without tmpfs's workers | About 13% | Two, for two thirds of them |
| The Go scheduler and its monitor, for all work | 13% | |

A read from memory thus takes about 8 µs of a node, against a floor of about 3 for five cache misses and the encryption of 2 KiB. In the generator a quarter is the scheduler, and 15% socket calls.
An execution trace at 120,000 operations/s showed no lock that delays reads. The reader of the client's connection lost over 2.5 ms 12 and 31 times in 5 s on two nodes, most densely during a collection.

## Not built

| Option | Estimated gain | Reason |
| --- | --- | --- |
| Destage the keys of one home into blocks that it holds | 9% of the nodes' time | It needs up to eight times as many packs, works only where executors are the homes, and one failure would then take both copies of a site |
| Collect block reads for 1 ms | 5% | Four sequential readers of cold objects would get a fifth of their rate |
| One polling thread instead of Go's, which wakes a second thread for each message | 5% at 36,000 operations/s | Leases would queue behind clients (I8) |
| No second `recvfrom` after a short one | 1% | Go clears the descriptor's readiness before each read, so a wakeup could be lost |

## After the write path's changes

Six runs at `6a857f6a`, of 130,000 to 180,000 operations/s, are void: the host withheld 250-520 CPU seconds from each. In their quiet seconds commit p99 was 58-67 ms at 150,000 and 180,000.
They were to compare `GOGC=800` and `huge_pages` too, so both questions are open. The new table's gain in a whole run was not measured either.
