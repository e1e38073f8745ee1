# Background work and the SLO

## Problem

Two hours of booking traffic at 3,000 operations/s, with nine nodes on 8 vCPUs, had 464 and 165 seconds with a commit p99
over 100 ms, in bursts about 90 s apart. An earlier attempt to spread compaction had shown no gain (destage.md).

## Finding the cause

A temporary build logged, with wall-clock times, every hold of the replica's lock and every log sync over 15 ms, long runs of
an executor, checkpoints, Pebble's compactions and stalls, packs, scans, block deletions, each garbage collection of the nodes
and of the generator, and the machine's CPU, steal time and disk traffic. In 15 minutes on 5ea9139, 32 seconds had a commit
p99 over 100 ms, and 77 missed that or the warm-read limit.

| Seconds with | In all | Outside the SLO |
| --- | --- | --- |
| Anything | 900 | 77 |
| The start of a collector's scan | 14 | 13 |
| The start of a pack | 78 | 55 |
| A Pebble compaction | 430 | 38 |
| A garbage collection in some node | 248 | 63, mostly together with the first two |
| A garbage collection in the generator | 12 | 1 |

31 of the 32 seconds belong to the seven collection rounds. Each round scanned every partition twice at full speed, which took
three cores and five garbage collections a second, and then moved up to 40,000 extents a second. Six executors apply each
move, mostly to a cold record, and the clients' own writes were 300 a second. The other slow seconds were mostly destaging: it
moved 15% of the budget at once, in a dozen transactions of 512 values that each took an executor up to 20 ms.

## Changes

- Destaging removes only the excess over the watermark, in whole packs. The old behaviour remains above 95% of the budget.
- A pack is committed in transactions of 64 values, 16 ms apart.
- Compaction is spread over the grace period by extents, at 1,000 a second or more. Its limit had been in bytes only.
- The collector's scans pause for twice as long as each page took. `fsck` does not pause.
- A pass by age has its own goroutine and is spread over a quarter of `destage_age`.

They were measured together, on the same virtual machine, one run of 15 minutes each. Other engineers' commits lie between the two.

| | Commit p99 / p99.9, ms | Warm read p99 / p99.9, ms | Seconds with commits over 100 ms | With warm reads over 5 ms | SLO |
| --- | --- | --- | --- | --- | --- |
| 5ea9139 | 101 / 174 | 3.7 / 19.5 | 32 | 77 | Missed |
| 211840c | 52 / 63 | 2.4 / 7.1 | 1 | 55 | Met |

Most of the 55 seconds were between 5 and 8 ms. About a third fall in a scan, and in another third the host took 0.3 to 1.4 of
the 8 vCPUs.

A full hour on 24c0ecb, on another machine and with the temporary logging, met the SLO: commit p99 58 ms, warm-read p99 4.4 ms, and no
election or eviction. The margin for reads is small, and depends on the host:

| Steal time in the second, vCPUs | Seconds | With warm reads over 5 ms | With commits over 100 ms |
| --- | --- | --- | --- |
| Under 0.1 | 1,686 | 148 | 1 |
| 0.1 to 0.3 | 995 | 182 | 2 |
| More | 919 | 412 | 5 |

Reads were also slow in 34 of the 71 seconds in which a scan began, and in 28 of the 39 with a garbage collection in the generator.

## Wrong guesses

- The earlier attempt ran for 8 minutes. The first collection starts after almost 5, and is the smallest, so those runs held
  one or two rounds. It also left the scans and the long transactions as they were.
- Pebble reports a write stall at nearly every checkpoint, because the batch is larger than the memtable. Only the checkpoint waits.
- The generator's history and the `discard` mount option were suspected. Neither explains the slow commits.
- `runtime.Gosched` does not make room for a request: the scheduler runs the yielding goroutine again before it polls the network.
