# A steep rise of the write rate

## Problem

After a steep rise, commits took over a second for several seconds if the voters sent less than `voter_bandwidth`. All figures are from [the model](commit-hops.md), one seed each, in intervals of 250 ms.
It has 27 metadata nodes a site and a site down, and the rate steps from 8% to all of it.

## Causes

**A process that lagged took the log for sparse.** It counted the batches of the 250 ms before the highest timestamp that it had heard of, and a lag of 200 ms left it few of them. Verdicts then stopped riding with the rounds.
Each relay sent 10,000 more packets a second, which was almost half of its link, so the lag lasted after the values had left the log. Each feed is now measured where it ends.
On 900 nodes, the two slowest executors had long gaps in the stages that are sampled only in a dense log, so they were in this state.

**Values went on entering a congested log.** The inline rate halved every 300 ms, and only after a whole window of load. A coordinator whose queue is full now packs every value at once. The halving remains for afterwards.

**The rise found the inline budget full,** with 250 ms of the rate, after the burst detector had already passed 100 ms. The budget now holds 100 ms, and pays for those values too.

| 60,000 writes/s, links of 130 MB/s, `voter_bandwidth: 400MiB` | Highest p99, ms | p99 under 200 ms after | Worst interval without a lease |
| --- | --- | --- | --- |
| Before | 2,256 and rising, with rejections | Not in 3 s | 85% |
| Congestion packs everything, and the budget pays for the burst | 1,238 | Not in 3 s | 85% |
| Also a budget of 100 ms, and the density | 729 | 1.75 s | 54% |
| **Also [both relays fed by the root](slow-relays.md)** | 738 | 1.75 s | 1% |

| 120,000 writes/s, `voter_bandwidth: 200MiB` | Highest p99, ms | p99 under 200 ms after | Worst interval without a lease |
| --- | --- | --- | --- |
| Links of 200 MB/s, before | 587 | 1.0 s | 34% |
| After | 273 | 0.5 s | 0.2% |
| Links of 110 MB/s, after | 602 | 1.25 s | 28% |

The last change was made for another reason. The excess now waits at the root, where no gate lease is behind it.

## Wrong guesses

I took the packs' late start for the whole cause, as the known issue did. With every value packed, the relays sent 52 of their 130 MB/s and commits still took a second. Counting their messages by kind showed the loop.

A slow start of the inline rate would also bound the first burst, but would pack values for seconds after every rise in a cluster whose links have room. A signal from the age of the log would take a
host's pause for congestion. Neither was built.

## Not measured

Separate machines, and the loss of a site while the other machines are out of processor time, which the model does not have.
