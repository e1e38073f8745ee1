# Overload

admission.md continues this entry, and replaces the pacers and the backoff described here.

## Problem

At 3, 10 and 30 times capacity, successful throughput must stay above 70% of its peak, and leases must keep being
renewed on time.

## Setup

The metadata service did not exist yet, so these figures come from two processes: the real object server and
transport on one core, with the in-memory store of `client/clienttest`, and an open-loop generator using the real
client on 8 to 20 other cores. Each lookup and commit ran a fixed busy loop, so that a generator could reach 30 times
capacity (about 12,000 operations/s with 8% writes), and commits waited 45 ms. Steps lasted 4 s, of which the last 3
count. The machine was shared. "Late" is the worst lateness of a 20 ms sleep in the server, a proxy for a lease timer.

## Options

Successful operations/s with one client; in brackets with 30 clients.

| Design | 1x | 3x | 10x | 30x | Late |
| --- | --- | --- | --- | --- | --- |
| 1. Node limits by count and bytes; client windows narrowed by rejections | 12,000 (7,100) | 5,800 (4,500) | 1,100 (70) | 0 (800) | 140 ms (510 ms) |
| 2. Also: the reader goroutine yields; read and commit windows follow probe delay | 10,200 (5,000) | 8,200 (3,100) | 7,000 (520) | 6,700 (14) | 8 ms (27 ms) |
| 3. Also: flush before yielding; one shared delay window; narrow while a probe is overdue | 11,200 (9,700) | 11,200 (9,700) | 11,800 (10,300) | 11,800 (11,300) | 6 ms (10 ms) |
| 4. Also: up to 1,024 calls wait for a full window | 10,800 (9,200) | 10,600 (9,900) | 11,500 (10,400) | 9,700 (2,300) | 8 ms (19 ms) |
| 5. Also: stop waiting once a waiter has given up (chosen; worse of two runs) | 11,400 (10,000) | 11,700 (10,400) | 11,100 (10,000) | 11,600 (10,400) | 6 ms (10 ms) |

Where throughput collapsed (designs 1, 2 and 4) the generator also fell behind its nominal rate, because waiting
calls piled up in it. The changes within one row were measured together, not separately.

With commits only (capacity about 3,600/s), design 1 fell to 850/s at 10x and to 0 at 30x, with a timer 4 s late.
Design 5 gave 3,550 to 3,940/s at every step. In the step after the overload, p99 was back under 10 ms for reads and
55 ms for commits from the first second that counted. The server's memory stayed under 125 MiB.

## What was wrong

- **Counting requests does not bound a CPU queue.** The limit has to admit thousands of commits that wait for the
  WAN, and the same thousands can be runnable at once. A warm read is never counted at all: its queue is the socket.
- **Latency cannot be the client's signal**, because commits and contended reads wait by design. A probe on the same
  connection needs no work, so its round trip is the queue alone. Under design 5 the node rejects almost nothing.
- **Yielding made 30 clients worse at first.** The transport holds replies back until its read buffer is empty. A
  reader that yields takes seconds to empty it, so the node looked paused and clients duplicated their requests.
- **Separate delay windows changed the mix.** Reads were cut while commits stayed at their floor, so writes rose from
  8% to 31% of the successes.
- **Always waiting for a window** spares a closed-loop burst, but raised p99 from 55 ms to 1 s under sustained load.

## Cost on the warm path

Reads of 1 KiB with no busy loop, server CPU for each read, two alternating runs: at 20,000/s, 12.9 and 13.6 µs under
design 1 and 16.1 and 11.7 µs under design 4; at 50,000/s, 8.4 and 8.9 µs against 9.0 and 8.6 µs. The difference is
within the noise. p50 was 0.19 to 0.39 ms. These exclude the real lookup.

## On the real cluster

Nine processes confined to 2 or 4 cores. The design above did not survive. Each row is one run on an 8-vCPU machine.

| Finding | Change | Result |
| --- | --- | --- |
| Commits that waited filled the client's delay window, and throughput stayed near 16,000/s for 5 s | The window counts only requests after the newest answered one | Not isolated. With a starting limit of 8,192 it was worse, so it starts at 1,024 |
| The booking preload caused 38 elections and 30 revocations | A node paces its submissions by their lowest latency | 4 and 2, all in the first 5 s; the limit now starts at its minimum |
| With `memory_limit: 512MiB` the live heap reached the limit and the collector ran continuously: 130,000/s fell to 10,000 | The log, history and dirty records follow the limit | With the paced checkpoints that landed too: no election at 240,000/s on 2 cores with 1 GiB |
| 1 MiB objects at 100 times a light load: no successes for 10 s | Replies reserve room on their connection; a transfer waits for half its time at most; streams yield every 256 KiB | 500/s sustained on the 32-vCPU machine's 4 cores |

The last case still caused elections or evictions in most runs (0 to 18 log lines).

## Large objects

`overload-large.yaml`, nine nodes on 4 vCPUs of a shared machine whose first touch of a page is slow, one client a site.
At 30 times the rate the released code fell from about 1,000 to 5-40 operations/s, with 0 to 36 log lines of elections and
evictions. There were four causes.

1. Nothing bounded the transfers that were runnable at once, and a heartbeat queued behind all of them, in Go's scheduler
   and again in the kernel's.
2. Reads were rejected and uploads were not, so writes, which cost about ten times as much, rose from 7% to 50%.
3. A quick rejection defeats a window: 64 requests in flight carry any rate. Every offered read cost a lookup.
4. Uploads waited 5 s for a slot, and their commits then missed the deadline.

| Change | Why this form |
| --- | --- |
| One limit on a node's uploads and large replies, which follows the queueing delay of a ping to each site | I had planned to use timer lateness. Go runs a timer's goroutine next, so it does not see the run queue, and it cannot see a full link or a busy peer. A ping crosses all three. The transfer's own latency mixes in the WAN and the disk |
| The client sends 1.5 reads per accepted one while reads are rejected, and sheds uploads in the reads' proportion | A node sees an upload only after paying for it. Asking first would cost a round trip and a protocol change. A separate throttle for uploads has no force toward the offered mix |
| Only an operation's start is shed; after a rejection new ones wait 100 ms | Rejecting by the age of the oldest waiter admits in bursts: 100 ms of arrivals at 30 times capacity is 3 s of work |

Together, in alternating runs: 400-600 and 830-1,100 operations/s at 30 times against 5-30, writes at 8-11%, no election.
They were not measured separately. On a quiet machine, with twelve clients, throughput still fell from 905 to 527/s at three times
the rate, because writes were 15%: the uploads of the first seconds came before any rejection. So only one upload at a time now
queues among a node's reads. Writes are then 3% under overload, and throughput rose with the load, to 880-1,040/s.

| Tried | Result |
| --- | --- |
| No bound on the waiters | Under write-only load throughput dipped to 16/s, probably because 5 s of waiters held gigabytes in the generator. With a bound it stayed at 200-280/s |
| A bound of 256 waiters alone | It would reject a fast cluster's 1,000 threads, so the queue must also be 2 s old |
| Objects of 8 MiB, which `bench` reads as 4 MiB and then a stream | Latency reached 30 s before new reads were shed, and 9 s after. Completions still dip to 30-45/s for two or three seconds, against 120, while the first queue drains: the second halves wait behind the first halves |
| The mount's reads shed like the client's | Worse: 170-500/s against 500-900. A rejected thread returns at once, and its next `open` and `read` take the processor. For a file system, blocking is the back pressure. A read is now rejected only after two thirds of its timeout |

## Full links

Nine nodes in a network namespace whose loopback is limited to 600 Mbit/s by `tc` (`htb` over one `bfifo`), so that all
traffic shares one queue, as in the tunnel between two VMs. One run each.

**Streams.** Nine `put` commands of 100 MiB, with a queue of 16 MB. All nine of the released code timed out, in 11 to 18 s.
A block now waits for a node that answers for six timeouts, and the client halves its blocks in flight when one takes a
quarter of a timeout. All nine finished in 60 to 65 s, with no eviction. Every copy of a block was late, so the node sent
extra ones: nine puts of 40 MiB moved 2.9 GB, where 1.4 are needed. Doubling the delay with each extra copy gave 2.4-2.5 GB, and
judging a copy against the others of its block gave 2.2 (chosen). With a queue of 2.7 s (100 MB at 300 Mbit/s) and 24 clients,
uploads still fail explicitly, because a round trip of 5 s is a dead connection. Only pacing inside a block would help there.

On the final code, four puts of 1 GiB at 1 Gbit/s with a queue of 32 MB took 98 to 131 s, kept the link full, and stored exactly
three copies of each block.

**Inline writes.** 36 clients offer 1,000 writes of 64 KiB a second, after a preload in batches of 256 KiB. The queue is
100 MB, or 1.3 s. The link allows about 115 a second.

| Change, cumulative | 9 nodes | 60 nodes |
| --- | --- | --- |
| None | preload failed after 4.6 GB for 37 MiB; 45 log lines | the same; 54 |
| A window in the client for commits from 16 KiB; those above 80 KiB are not sent again for 2 s | 113/s; 0 | preload failed; 117 |
| The metadata node paces what other nodes forward, and they hedge it only after 2 s or an eviction | | preload in 7 s, then 0-79/s; 36 |
| That pacer grows only while it is used | 113/s; 0 | 0-66/s; 50 and 113 |
| No commit from 16 KiB is sent again before 1 s of silence | | 104/s; 0 in three runs |

I took the admitted bytes for the cause. The larger one was duplicates: a burst made every node look silent for 150 ms, and the
client sent each commit to up to eight. The fourth row gained nothing by itself, and was not measured again without.
The audit afterwards, 1,800 simultaneous reads of 64 KiB, still filled the shared queue for 500 ms on 60 nodes, and in two runs
of three one or two members were evicted. A read's size is unknown until it is answered, so small reads are limited by count only.

## Starved cores

With nine nodes on two vCPUs, the booking preload (810 MiB) and a preload of 64 KiB values caused no election. On one vCPU the
preload caused none either, but the audit after it, 768 simultaneous cold reads of 64 KiB, evicted one member in each of three runs.
I suspect `replica.startLookup`, which starts a goroutine for every lookup that needs the disk. A bound there must not
cost a slow disk its parallelism, and was not tried. One early run of mixed 64 KiB load on 4 vCPUs, before the window for
commits, logged 53 lines; a later one on 2 vCPUs logged none, and carried 13,000-16,000/s at 10 and 30 times its rate.

## The mount and S3

The earlier "half of the peak" through the mount was at least partly the generator. It started a goroutine for each operation, even
one that its 2,048 threads would reject. Up to 131,072 of them queued ahead of the dispatcher, which fell 20 s behind. It now
rejects in the dispatcher, and no product change was needed for small files.

A script called `open`, `write`, `fsync`, `read` and `close` beside three overloads of 1 MiB files through the mount, half of the
time with a signal after 20 ms. The longest call took 0.4, 0.7 and 2.1 s, and a killed writer was gone within 1.4 s. The slowest of the three
was the rejected design above.

S3 collapsed once its endpoint shared the cluster's cores: from 7,700 to 160 operations/s with 1 KiB objects on 2 vCPUs, with 39 log
lines of elections, and from 580 to 25 with 1 MiB objects. My earlier runs had missed it, because `bench` starts its gateways on the generator's cores.
A refused connection sends its next request at once, so refusals took the processors, and 1,024 runnable requests starved the node around them.

| Change, cumulative, one run each on the shared machine | 1 KiB, 2 vCPUs | 1 MiB, 4 vCPUs |
| --- | --- | --- |
| Requests queue for 3 s, a `SlowDown` takes at least 1 s, and the limit follows the time that `runtime.Gosched` takes | 7,300, 6,100, 4,700/s; 2 log lines | 480, 415, 295/s |
| A rejection by the store also narrows the limit | | 356, 373, 399/s |

## Cost below capacity

`put` and `get` of 1 GiB on 8 vCPUs, alternately: 3.44-3.69 s and 1.74-1.95 s before, 3.17-3.48 s and 1.78-1.97 s after. The newer
binary had other changes too. A small read pays two atomic loads, and a small commit a sum of its sizes; neither was timed.

## The published runs

`docs/performance.md` has 6c56a72 on a quiet 32-vCPU machine, with two or three clusters at a time on separate cores and one disk.
Its last two rows are from 48136d2 on the shared machine. The first run of each set was the slowest with 64 KiB and 1 MiB objects.
The 65% of one inline run is a miss that was not investigated; the 1 MiB cluster beside it fell to 72% in the same phase, so I suspect the disk.

No run with 1 KiB objects through the client had a generator lag under 20 ms. It was 1,163 ms at 1.8 million operations/s on
24 vCPUs, 34-62 ms at 750,000 on 22, and 29-500 ms at 480,000 on the shared machine, where a cluster on 3 vCPUs was back in the SLO
after 2 s in three runs of three. A rejected operation costs the generator about 10 µs, spread over its scheduler, the key's name
and the client's cache.

One run on a starved host (92 s of vCPU wait; warm-read p99 was already 20-56 ms under light load) put 30,000/s on 2 vCPUs. It logged 171 lines of
elections and evictions, committed almost nothing for 30 s, and had not recovered 12 s after the load fell. An earlier run on 2 vCPUs of the
shared machine logged 11 lines; three others logged none. I did not find the cause.
