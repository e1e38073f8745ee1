# Diagnosis of slow requests

## Problem

An evaluation by a user saw seat holds rise from 50 to 346 ms at p99 beside three bulk copies, and nothing said why. No metric had a key,
a prefix or a client, and the mount had no latency at all. The budget was 2% of an operation's CPU time, in bounded memory.

## Slow request log

| Option | Result |
| --- | --- |
| A line for each slow request | Not built. Under overload every request is slow, and the write happens on a connection's reader |
| A token bucket | Not built. It logs the first requests of a second, which are just above the threshold, and a frequent operation starves a rare one |
| The slowest of each operation and second, written by a timer | Chosen. A slow request costs an atomic add and a load, and never waits for the output |

Replacing the slowest entry whenever a request is slower allocates for every request of a growing queue, since its durations only rise. So a
replacement must be a quarter slower, which allows 21 entries from 200 ms to 20 s.

The mount's stages could have been marked at each of about 15 calls of the client. Instead the request's root context is the trace, and the
client adds every call in `invoke`. That also gives the node's name. Uploads and read-ahead use other contexts, so waiting for them counts as `mount`.

A commit's `log` stage is not divided for each request: the coordinator may be another node, and its times would have to travel in every outcome.
`top` shows the existing sampled histograms of those stages instead.

A process dies of SIGPIPE when it writes to a closed standard error. That was rare while a healthy mount wrote nothing, so nodes and mounts now catch the signal.

## Hot keys

Space-Saving or a count-min sketch would update shared memory for every request. A sample needs only a random number and a period that
is rarely written, and about 1,024 samples in 5 s fit exact tables, so no sketch was built. The period follows the traffic, so light traffic is counted exactly.

- The probability is proportional to a request's cost. With a uniform one, 40 uploads a second among 40,000 reads would get one sample in 5 s.
- Each key of a request is sampled by itself. Choosing one key and weighting it would show a random key of a large batch as hot.
- Wrong guess: that a key with 7% of a node's load would be within 25%. It has 75 samples in one window, and the seeded test was off by 26%.
- Hosts share credentials, so a client is a credential and an address. A node's S3 endpoint has the node's credential, so it counts access keys itself.

`status` is answered while the list of revocations is stale, which was harmless while it had no user data. A node now leaves out keys in that state.

## Disks

The block store and the log each knew of stalls, but not of latency. One wrapper of `vfs.FS` for each directory covers the log, Pebble, blocks and the cache.
The first ranking, by the worst mean of reads, writes and syncs, was wrong in the first trial: one write of 124 ms on a healthy disk outranked a disk on which
every call took 60 ms. One mean over all calls would let cached reads hide slow syncs. The rank is the sum of the three means, each scaled by n/(n+2).

## Cost

On 32 AMD EPYC cores, with `scripts/figures.sh` and booking traffic on about a fifth of its keys, 12 s a run, alternately before and after:

| Operations per CPU second of the cluster | Before | After |
| --- | --- | --- |
| Go client, 150,000/s | 10,837, 11,096, 11,993 | 11,070, 11,870, 11,717, 11,662 |
| Mount, 24,000/s | 1,755, 1,856, 1,889 | 1,731, 1,855, 1,875, 1,832 |

A fourth run before the change was void, because the host took the CPUs away. The runs differ by more than 2%, so they only show that the cost is not large.
The nodes' CPU profiles of the four runs through the client are more precise: all the new functions have 0.26%, 0.37%, 0.38% and 0.38%. Sampling
hot keys is 0.13 to 0.24% of that, and the stages, the slow log and the disks' histograms are the rest.

The mount was not profiled. On a loaded machine, `BenchmarkRecordReply` takes 22 to 34 ns for a request that waits for nothing, and 0.6 to 0.8 µs and 160 bytes for one that
blocks on a call. By extrapolation six requests, one of which blocks, cost 1 µs of the 540 µs that an operation takes in the run above. Requests without a wait
are timed one in 16, at random, because the requests of a system call repeat with a short period.

## Trial

A development cluster had one block disk with 50 ms added, three mounts that rewrote one file among a thousand, and a second credential that uploaded 12 MiB
objects. `tierstore top` without flags listed the uploads as slow in `replication`, that disk first (54/54/58 ms against at most 28), the file first with its failed
conditions, and the credential first with 11 MiB/s. In Chromium, a key with markup, an escape sequence, a newline and invalid UTF-8 appeared as text.
