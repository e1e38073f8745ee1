# Admission of commits, and the limiters that remain

## Problem

A 3 x 300 cluster collapsed after the loss of a leader (leader-window.md), and the window built against that did not
prevent it. One send queue per simulated node reproduces it: 45 metadata nodes with a site down, about 32 MB/s of booking
writes, 75 MB/s per node, and then a leader killed. Eight adaptive limits had also accumulated, each with its own law.

## The collapse

Simulated, three seeds a row. 2,200 writes are offered in 2 s.

| Variant | Committed 8-10 s after the loss | p50 then | Rejected in 10 s | Most time without a lease |
| --- | --- | --- | --- | --- |
| As released: 4 MiB per coordinator, hedges with values, the leader's window | 1,440-2,020 | 2.3-2.6 s | 1,550-1,650 | 14-17% |
| All changes, with the root feeding two executors | 2,020-2,200 | 73-87 ms | 0 | 2% |
| Without the limit on admitted bytes | 1,740-2,210; about 40 in the first 2 s | 73-131 ms | 380-5,460 | 26-53% |
| With values in the hedges | 2,200-2,380 | 74-120 ms | 2,500-3,000 | 2% |
| The root feeds no executor | 2,200-2,470 | 78-177 ms | 0 | 1-2% |
| The root feeds four of twelve | 2,030-2,060 | 310-530 ms | 9-260 | 1-2% |
| **The root feeds one of twelve** | 2,180-2,210 | 73-75 ms | 0 | about 2% |

The backlog takes 4-8 s to drain, and 2-4 s at 100 MB/s. That follows from queueing a second of writes with a fifth of the
bandwidth to spare. Rejecting them would recover sooner.

**The leader's window is removed.** With it, eight seeds committed 1,430-1,690 writes in the first 2 s against 1,170-1,650,
and drained no sooner. The burst on slow links that it was built for ends no lease in 160 seeds without it.

**A hedge by ID needs a probe beside it.** Most writes sent to a paused coordinator never reach the log, so someone must
send their values again. A second executor cannot tell that from a write that is still queued. A heartbeat to the coordinator can.

### The law

On each completion the limit becomes 150 ms times the rate of completions during that request, as BBR estimates a delivery rate.

| Tried | Result |
| --- | --- |
| Twice the lowest latency instead of 150 ms, where that is more, for distant sites | The first burst inflates the lowest latency. 13 of 100 burst seeds lost a lease; 0 of 120 without |
| Release at execution | On three cores, commits took 9 s and a run logged 50 lines of elections. I infer that a slow site delayed stability, which the limit did not see |
| Release at stability | The simulated backlog had not drained after 10 s; 9 lines on three cores |
| The same with 200 ms, or with a constant added to the limit | 1 to 6 of 7 seeds failed. The constant also gained nothing under the next row |
| **Release at execution, if stability is at most 100 ms behind** | 14 of 14 seeds drain in time; no line in that run on three cores |

Near the processors' limit the law has a cost. `metadata-mix.yaml` at 30,000/s on 8 vCPUs had a commit p99 of 178-420 ms
(mean 288) against 197-364 (244) with no limit, and the client refused 1% in two of six runs against none.
`log-bandwidth.yaml` at 15,000/s showed no difference.

With 10,000 and 20,000 writes of 1 KiB a second from three clients, offered from the cluster's first second, the loss of a site
rejected none. Neither did the loss of a leader under 10,000/s from one client. The released code rejected none either; its
p99 in the first second at 20,000/s was 181 ms, against 89-102.

### A latency that the limit does not cause

The law assumes that a commit takes under 150 ms while nothing queues. On [67 machines](staged-runs.md) whose hosts withheld processor time from the voters it took 160-200 ms
at any load. Each completion then lowered the limit, down to its minimum of 256 KiB. Twelve coordinators with that much in flight for 170 ms make 18 MB/s, and writes
did stop at 15,000-25,000 a second with every process under one core.

| Option | Assessment |
| --- | --- |
| Aim for a multiple of the lowest latency | Failed before, in the table above. Under lasting congestion the lowest latency also rises without bound |
| Add the voters' reported stalls and sync times | Covers only the causes that are reported. Not built |
| A minimum of 250 ms of the coordinator's share of `max_log_rate` | That setting is also raised just to turn packs off. The simulated cluster on links of 75 MB/s does so, and then had no lease for 54% of a failover |
| **A minimum from a setting of its own, `voter_bandwidth`** | 200 ms of 40% of it leave the links in about 160 ms, whatever else delays them. Without the setting nothing changes |

## Expensive transactions

A queue that aims for 150 ms cannot keep others under 100 ms, so expensive transactions get their own. The queues go by cost
and not by caller, since a caller can open any number of clients. Above 4 Mi they run one at a time in a site, at 150 Mi/s.
One of 256 Mi delays everyone by itself, so those may stall others for 0.4% of the time, and without limit while nobody else writes.
That budget is shared: one caller can use it up, and another's large rename is then refused.

On 8 vCPUs, others' p99 was 67 ms over 20 s of transactions of 512 deep puts (6 applied) or 32,768 puts (all refused). Puts under
256 new directories took it to 487 ms at only 18 a second, with nodes at their memory limit. Pacing does not bound retained memory.

## Which limiters gain

Each was switched off alone. One run each on VMs of 8 vCPUs, which vary widely, and many of these runs are void. Only
large differences count. "Lines" are log lines of elections and evictions.

| Switched off | Workload | With | Without | Decision |
| --- | --- | --- | --- | --- |
| Client's backlog | 1 KiB | 6,800 commits/s at 30x | 51/s, 159 lines | kept |
| Client's window on rejections | 1 KiB | 6,800 commits/s | 76/s, 134 lines | kept |
| Client's window of large commits | 64 KiB | 870/s, back in 1 s | 410-510/s, not back | kept, with the coordinator's law |
| Client's read throttle | 1 MiB | 280-420/s | 110-250/s | kept |
| Client's upload slots | 1 MiB | no timeout | 76 timeouts | kept |
| Node's transfer limit | 1 MiB | 280-420/s, 37 lines | 160-310/s, 97 lines | kept, with the backlog's law |
| S3: scheduling delay | 1 KiB, two cores | no line | 9 lines | kept, with the same law; weak evidence |
| S3: narrowing on rejections | 1 MiB | 92% of the peak | 45% | kept |

I had expected the window and the throttle to be redundant. The pacers of the object server and of the router are gone: the
coordinator's queue replaces both. The router's backoff stays, because only hundreds of senders need it and none were run.
The block store's queue has fixed limits and priorities, and was left apart.

## Callers that block

A mount or an S3 endpoint with 2,048 callers keeps seconds of work after the load has fallen. A shed request now waits
outside the queue before it is refused. With 1 MiB objects S3 was then back after 4 s instead of 9, at 15-20% less throughput
under overload. The mount was back after 10 s in the best runs, instead of over 12. Half of its callers wait in the kernel for the
one directory's lock, which `open` with `O_CREAT` takes exclusively, and the mount cannot shed those. With 1 KiB objects 94% wait there.
A delay target of 10 ms for transfers, instead of 30, gained nothing.

A fresh VM touched new pages at 250 MB/s, against 2,000 later, which halved throughput and caused elections. The runs
of this section touched the memory first.

## Not explained at first

- S3 with 1 KiB objects fell to 41-67% of its peak in the published runs, and to 68-89% on VMs of their own, where the
  released code gave 65 and 73% at a higher rate. The transfers' former law gave 81 and 95% there, so sharing the backlog's may cost
  something. A minimum of 96 requests instead of 16 gave 69%.
- Two of six valid runs with 1 KiB objects through the client logged 9 and 10 lines of elections or evictions.
- Three runs with 1 MiB objects through the mount read an empty file. In the one that I examined, five reads in one site saw
  it within 7 ms, which fits a writer that kept its truncated file open for over 5 s. Why it did is unknown.

## Why overload caused evictions

Nine nodes on 2 vCPUs make it frequent. A temporary build logged every tick of the replica that ended 120 ms late, and saved the
runtime's flight recorder at 220 ms. In 15 traces of stalls of 270-935 ms:

1. The kernel deschedules a thread for 30-60 ms, because 20 to 40 are runnable.
2. Go's time slice is wall time, so it preempts that goroutine and puts it last in the global run queue.
3. With small objects that queue held 150-700 goroutines of client work. The preempted one often held the replica's lock, or was the tick itself.
4. A lease lapses, every lookup of that node becomes a goroutine that asks another node, and the queue grows.

The tick also sorted all pending submissions and took the lock a second time. Both have left it. With 1 MiB objects the queue held
60-90, and six of seven stalls overlapped a collection.

`admission.Yielder` makes a client's reader yield after every request until a yield is quick. It needs no limit and rejects nothing.
I did not build a limit on reads that follows scheduling delay: a paused or starved process would have rejected a light load.

Each entry is one run at 30 times 3,500/s on 2 vCPUs. "Starved" is six clusters on a host that withheld 12-108 s of vCPU time.

| Yield threshold | Starved: operations/s, longest stall | Quiet: the same | Quiet, 1 MiB: lowest share, lines |
| --- | --- | --- | --- |
| None | 2,900, 3.1 s; 3,100, 3.6 s (both void) | 56,000, 265 ms; 54,000, 612 ms; 55,000, 304 ms | 69%, 9; 81%, 58 |
| 30 ms | 41,000, 960 ms (void); 40,000, 2.4 s; 55,000, 165 ms | 51,000, 337 ms | 61%, 65 |
| **8 ms** | 51,000, 399 ms | 55,000, 227 ms | 87%, 9 |

So it prevents the collapse of a starved cluster, and its gain on a quiet one is within the noise. The later runs also have the shorter
tick and a more tolerant roster (failover.md), so their one eviction in 16 is not this change's alone. That one had cold reads of 64 KiB, and was not traced.
The cost below capacity is a clock reading per request and a yield every 20 ms, and was not timed.

**A wrong guess.** The first three evictions that I examined each fell in a collection that had started 4-11 MiB below the heap goal.
Starting at three quarters of the goal (9d9b9e2) took most cycles' assists from 100-400 ms to zero, but not the stalls: 36 against 27 without it on a quiet machine,
and no consistent difference on the starved one. It is removed.

## The second round of ablations

The adaptive limits now have three laws: `Pacer` (rate), `getDelayLimit` (delay) and `Throttle` (rejections). One or two runs a cell, on 2-4 vCPUs.

| Switched off | Workload | With | Without | Decision |
| --- | --- | --- | --- | --- |
| Window on rejections, with the throttle on commits instead | 1 KiB | 6,200 commits/s at 30x (void) | 7,700 (void) | **removed** |
| That throttle on commits | 1 KiB | 2,900-3,000 commits/s | 150-1,800, and up to 17,000 unknown outcomes | kept |
| Client's backlog | 1 KiB | 4,200 commits/s, no line | 2,200, 28 lines, 6,270 unknown outcomes | kept |
| That throttle on reads, with uploads still shed | 1 MiB | 410-580/s | 380-530/s | kept; within the noise here, but large in the first round, and the same code |
| Uploads shed in the reads' proportion | 1 MiB | 251-277/s | 158-233/s, up to 31% writes | kept |
| One upload at a time among a node's reads | 1 MiB | 251-277/s | 236-295/s | **removed** |
| Adaptive upload slots, as a `Pacer` | 1 MiB | 187-219/s | 210-237/s | **own law removed**; the pacer is for full links, which were not run again |
| Node's transfer limit | 1 MiB | no line, back in 2 s | 37 lines, 9 s | kept |
| Window of large commits | 64 KiB | 920-1,010/s | 590-730/s | kept |
| S3: narrowing on rejections | 1 MiB | 66, 89, 99% of the peak | 88, 91, 95, 98, 99, 101% | **removed** |
| S3: scheduling delay | 1 KiB; 1 MiB | 86%; 99% and 29 lines | 84%; 58% and 12 lines | kept; weak evidence |
| Commits on a worker from 16 KiB instead of 80 | 64 KiB | 390-450/s up to 10x | 360-400/s | one `IsLargeCommit` |

The narrowing had gained only because S3 reads through `ReadMany`, which bypassed the throttle. The throttle's slack had let
a client with 15 accepted reads a second send 40% more uploads than their share. The router's backoff and the block store's priority queue were not ablated.

| Form of the throttle | Result |
| --- | --- |
| All at random, as before | After a burst of rejected commits, a lone commit was dropped for up to a second |
| A bound on the count sent | It sends in bursts, and a receiver with a 10 ms buffer accepted 39% of its capacity |
| **The next request after each accepted one, and half as many at random** | Neither |

## "Back in the SLO" had no control

Half of RATE with no overload at all was also "over 9 s": 3,000/s through the client on 3 vCPUs (warm-read p99 10 ms, 2.6 cores) and
2,500/s through S3 on 4 (28 ms, 3.4 cores). Nine nodes that share those vCPUs nearly fill them at such rates, and
at ten times the load they only batch more. The first phase now has the load of the last. It is a lenient control, since few of its reads are warm yet.

S3 with 1 KiB objects has no run that shows three seconds in a row inside the SLO after an overload. The nearest, both void, had a warm-read p99 of
3-38 ms at 1,000/s on 6 vCPUs and 6-78 ms at 5,000/s on 8, after controls that met it. One node with two processors serves each site's S3 traffic
beside its checkpoints and compactions, which I suspect. Four processors a node on 4 vCPUs did not help, and fell to 66% of the peak.

## Not tried

- Writing the disk cache took 21% of the processors under 1 MiB overload. Dropping those writes would send the same bytes over the WAN again.
- Commits fall to half of their peak while reads take the processors. Shedding reads in proportion would let stalled commits shed reads.
