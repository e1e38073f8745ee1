# One round trip for a file operation

## Problem

On separate machines a get through the mount asked the metadata service four or five times: for the directory, the file,
the open and each read. Each result came with a validity of 3 ms, but that counts from the start of the read, and the round
trip took as long. On one machine the same happened under load, once the kernel's queue made the messages of one get take
3 ms. The work per operation then doubled, so a site's loss at 24,000 operations/s started a collapse that did not end.

## Options

| Option | Status |
| --- | --- |
| The reader chooses the validity's length, up to 20 ms | Kept |
| A cluster setting for that length | Not built: it helps a slow network, but not a backlog |
| Long leases on directories, with pushed invalidations | Not built: one paused mount would stall every write (`cache-leases.md`) |
| The open reuses its thread's lookup at any age | Not built: it saves one request of three, and an `O_PATH` reopen would skip a permission change |
| The mount fetches a small file's bytes by ticket | Not built: a small segment's home is chosen by the object's key, which a ticket lacks |

## What was built

1. **The length is measured.** The mount adds the 90th percentiles of its round trip and of the time from an open to the read
   that finds the end. A directory that was read in the last 100 ms gets 20 ms, and is refreshed after half of that.
2. **Only a validity that delays a receipt is penalized.** Every put and booking through the mount looks its key up and then
   writes it. That counted as a delayed write, so the key lost its leases for up to 8,192 lookups. But the writer's own site
   has the batch 10 ms or more before the other streams arrive, and the validity has ended by then.
3. **A lookup waits for the content** in a directory whose lookups lead to reads, and in every view. It does not where files
   are also opened for writing, because `O_CREAT` waits for all first lookups there.
4. **A node answers from the validity of its own lookup,** so an open that does need a request repeats no metadata lookup.
5. **A view reads from its lookup,** and its lookups are suspended like the volume's.
6. **A repeated path is read at once.** When a directory's result has expired, the names that followed it twice in a row are
   read in parallel. My first version put them in the directory's request, where a write in flight of a wrongly predicted
   file would have delayed every path through that directory.

## Results

A proxy added about 3 ms to the round trip between one mount and its nodes. `booking.yaml` with a tenth of the keys, three
names in a path, 1,500 operations/s, on 6 vCPUs of a busy machine, three alternating runs:

| | Requests to nodes per operation | Warm read p50, ms |
| --- | --- | --- |
| 8f28fd9 | 4.25, 4.25, 4.25 | 33.7, 32.6, 35.7 |
| All six changes | 1.33, 1.31, 1.32, of which an estimated 0.3 refresh directories | 6.4, 5.1, 5.7 |

`booking.yaml` with site 1 killed, 32 vCPUs, 24 s, alternately, one run at each rate. Cells are requests to nodes per
operation, and the warm reads' p50 / p99 in ms.

| Operations/s | 8f28fd9 | 1859363: the round trip of 1, with 2, 4, 5 and 6 |
| --- | --- | --- |
| 18,000 | 1.48; 1.32 / 4.6 | 1.30; 1.23 / 3.8 |
| 24,000 | 2.88; collapsed | 1.26; 1.10 / 4.1 |
| 30,000 | 2.28; collapsed | 2.29; collapsed |

These changes were not measured one by one.

The cost: a write waits for up to 20 ms if another site has just read its key over a slow network, and so does a change of
a directory in use. Later writes wait behind it. On one machine commit p50 and p99 did not change.

## A lightly loaded mount

At 162 operations/s no lease or validity of a directory outlasts the pause between its uses. So each name of a path took a round trip, and
each use of a directory also started a refresh that nobody needed.

1. **The lookup of a cached directory that misses reads the caller's whole path,** in one request. The results only enter the cache, so
   unlike a walk this adds no rule about their age. A mount does it at most once a millisecond, so a stall does not make a busy one inspect every caller.
2. **A directory is refreshed only after eight uses** at least 1 ms apart, unless its round trip takes 10 ms or more.

One mount with 500 keys in each dataset, three intervals of 3 s from one run each. The two changes were measured together.

| For one operation | Reads that a call waits for | All packets to nodes, with commits, refreshes, renewals and probes |
| --- | --- | --- |
| `booking.yaml` | 1.38-1.39 before, 1.01-1.02 after | 2.62-2.66 before, 1.90-1.96 after |
| `applications.yaml` | 1.75-1.84 before, 1.01-1.07 after | 3.41-3.74 before, 2.09-2.30 after |

The mount's CPU time and the latency did not change beyond the noise. The remaining packets were not broken down.

## A slow site

On [900 nodes](time-at-full-size.md) a mount made 8.6 reads of nodes for one operation, and fell behind at 460 operations/s. Its work rose with delay, for three reasons.

1. **Refreshes multiplied.** Each reply brings a record that is refreshed in turn. A miss during a refresh thus began a second series, and no series ended. One mount refreshed its root 175 times a second. A key now has one refresh in flight.
2. **A validity was sized by the last probe,** which omits the node's lookup, and most of 261 homes had hardly been probed. It now also covers the median latency of the mount's reads.
3. **A late reply replaced a later validity** with its own, which had ended.

One alternating run each on 10 CPUs: three mounts, `booking.yaml` at 1,500 operations/s with a tenth of the keys, seven nodes a site. The three changes were measured together.

| Added round trip from mount to node, and between nodes, ms | Requests for one operation, before | After | Read p99 before and after, ms |
| --- | --- | --- | --- |
| 0 and 3 | 1.67 | 1.57 | 15, 11 |
| 0 and 10 | 3.43 | 1.72 | 35, 23 |
| About 5 and 3 | 1.97 | 1.68 | 54, 39 |
| About 15 with a long tail, and 6 | 4.24 | 3.59 | 258, 247 |

Above 20 ms a file's validity has ended when it arrives, so the lookup, the open and each read take a request. Longer validities would end that, and were not built: at the peak, one slow mount with 80 ms
would hold about 250 keys, nine writes a second would meet one, and every commit of the cluster would wait behind them for a third of the time. I also expected to save the open's request by reusing the lookup of the same call, but that is one request of four.

Both were built later: see [mount-slow-site.md](mount-slow-site.md).
