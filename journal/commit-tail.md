# The commit tail of nine nodes

## Problem

Through the Go client, with a site killed, nine nodes missed the SLO now and then at 150,000 operations/s, with a commit p99 of 220-625 ms. The target is 180,000 in three runs of three. **It is missed:** none of three met it.

All runs are `tierstore bench workloads/booking.yaml --interface sdk --rate 180000 --warmup 6s --duration 22s` with random seeds, on an otherwise idle virtual machine of 32 vCPUs with under 0.5 of them stolen.
None had a failed operation or a violation. A script sampled the nodes' metrics and `/proc` each second. Another process overwrote 4 KiB with `O_DIRECT` every 10 ms, and timed that and its own sleep.

## The cause is the virtual disk

For 2 to 17 s at a time, at no fixed point of a run, the disk that all nodes share answers 5 to 40 times more slowly. Nearly every second with a commit p99 over 100 ms lay in such a period or at the kill.

| Typical means of a second | Usual | In such a period |
| --- | --- | --- |
| Written, MB/s | 260-570 | 290-610 |
| The device is busy | 30-70% | 70-100% |
| The other process's write, ms | 0.3-0.6 | 2-18 |
| Its sleep is late by, ms | 0.2-0.3 | 0.2-0.4 |
| A write of the log, ms | 2 | 5-43 |
| A commit's execution, ms | 41-46 | 52-153 |
| Commit p99, ms | 58-76 | 100-460 |

So the nodes ask no more of the disk, and no processor is lacking. Garbage collections, page faults, destaged bytes and discards did not follow those periods. Why the device slows down cannot be seen from inside the machine.
Six writers of direct, synced frames at 360 MB/s had no such period in six runs of 22 s, on another such machine with idle processors. So the bytes alone do not cause it, and the host's load may.

| Data | Commit | SLO | Commit p99, ms | Warm read p99, ms | µs of the nodes for each operation | They allocate, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| On the disk | `f32e22b` | Missed in all | 171; 170; 148 | 4.7; 3.5; 3.4 | 77.7; 77.1; 74.0 | 1,514-1,532 |
| | With the changes below | Missed in all | 230; 189; 353 | 3.7; 3.1; 3.1 | 76.1; 71.6; 72.6 | 1,151-1,164 |
| On tmpfs | `f32e22b` | **Met in all** | 82; 64; 62 | 4.8; 2.5; 2.3 | 84.6; 80.1; 79.4 | 1,605-1,620 |
| | With the changes below | **Met in all** | 69; 63; 65 | 3.9; 2.4; 2.4 | 82.8; 78.5; 78.7 | 1,222-1,238 |

Each pair of rows ran alternately. The second row's commits were slower than the first's. The other process's slowest second was too: 8, 14 and 18 ms against 7, 7 and 11. tmpfs is not durable, and only shows what the disk costs.
Three earlier runs of `f32e22b` on the disk had 190, 259 and 177 ms. With `huge_pages` they had 160, 151 and 83 ms, the last inside the SLO, and took 70-77 µs instead of 75-84.

## Changes

They ran together, in builds that had other changes too. Their 2% less CPU time is within the range of the runs. Each has a count of its own.

| Found in a profile | Change | Effect |
| --- | --- | --- |
| A reply to the node itself, mostly a page of the destager's scan, grew its slice to five times its length. A large log message outgrew the buffer that small ones had selected | The first is encoded in a pooled buffer, and the second states its size | A quarter fewer bytes allocated |
| While a site was down, two assessors asked for a status three times a second. Each node then spent 5% of the time listing its blocks, and read 4 MiB a second from the disk | While a risk lasts, disks are probed once in 10 s, as in a safe cluster. A status that ends the risk follows a probe | Disk reads fell from 36-50 MB/s to 6-10 |

No other function of the program has over 3% of the nodes' time by itself. System calls have 21%, and copying 8%.

## What stands in the way

With a site down the nodes write about 350 MB/s for 26 MB/s of values. Destaging was measured at 21 MB/s, so its four copies are 85. By calculation six logs are 180, which leaves 85 for checkpoints and compactions.
A slow period leaves the device about that much, so the log's writes queue. Each node needs a disk of its own, as it has in a deployment.

| Option | Assessment |
| --- | --- |
| Postpone checkpoints while the log's writes are slow | Not built. It removes at most a quarter of the bytes, for as long as the dirty records fit in memory |
| Reuse the log's files sooner | Overwriting took the six writers 0.4-0.5 ms, and appending 0.5-0.6 |

## Wrong guesses

I first blamed the bytes, and then the probes' uncached reads. The six writers refuted the first, and the slow periods continued without the second.
