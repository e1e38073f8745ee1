# A site that returns, and what the benchmark itself caused

Figures are from 32 vCPUs, the traffic of `booking-faults.yaml` with a quarter of its keys, and one run each unless a range is given.

## Failed calls

One run of `booking-faults.yaml` through mounts had 5,975 failed calls that nobody had explained. I got 9,411, all in the two seconds after a site's return.
A development cluster's mount knows only its own site, so its calls wait out the outage. The generator allows 4,096 on a mount, and fails
the rest as overloaded. It goes on doing so after the return until that queue has drained, and those calls no longer count as isolated. The mounts rejected none.

## The slow recovery after a site's loss

[link-relay.md](link-relay.md) left open why the SLO returned 1.2 s after a site was cut off, and 0.43 s without the relay. I suspected dials. The
samples showed four pauses of 20 to 35 ms, in both surviving sites at the same instants, 0.25, 0.39, 0.64 and 1.1 s after the cut. Only the generator is
common to both, and the intervals double. Each blocked `open` holds a descriptor, and Linux doubles a full table after an RCU grace period, during which all opens wait.
Without the relay, the earlier cut of a link had already blocked thousands of calls, and so had grown the table.

The generator now grows it beforehand. The SLO was back after 349 ms instead of 948-999 with 30 nodes, and after 188 to 348 ms with nine.

## Why the queue drained slowly

A site that has returned serves after about 0.3 s, through the other sites, and has its own leases only when it has rejoined.

1. **The mount did not know.** It took its node's round trip for that of a lookup, so each validity had ended on arrival, and each kernel message crossed
   the WAN. A node whose site has no member now reports the round trip of its lookups, and the mount behaves as after a failover.
2. **The probation was 1 s.** It is now 400 ms if the whole site was evicted, and that is its first eviction in a minute. The next has 2 s as before. Less
   is not safe for the others: the first reports have the lag from before the outage, and a member without the log stalls all writes.

| Both changes; they were not measured apart | Slowest commit, before | After | Back in the SLO, before | After |
| --- | --- | --- | --- | --- |
| Return from a pause of 2 s, 20,000 operations/s | 1,687 ms | 1,359 | 1,999 | 1,449 |
| Return from a cut of 5 s, the same | 2,539 | 1,818 | 2,697 | 2,096 |
| Return from a cut of 6 s, 30 nodes, 7,500/s | 2,555 | 1,966 | 2,596 | 2,047 |
| A link is cut, 20,000/s | 1,187 | 497 | 1,998 | 1,599 |
| A link is cut, 30 nodes, 7,500/s | 1,564 | 786 | 2,699 | 1,899 |

The failed calls after the two returns fell from 9,026 to 4,503, and those after the cut of a link from 546 to none. In the simulator a site reads again 750 ms after its return.
Through the Go client the commits after a return took at most 210 ms already.

**The target of 500 ms is missed through the mount.** Reads drain in 0.6 s, but puts finish at 30 to 70 a second until the site has rejoined. About 200 threads
then sleep in the kernel's `lookup_open`, and 40 in `filename_create`, which I take for the locks of `carts/` and `.txn`. A lookup that crosses the WAN under such a lock stops the whole directory for a round trip,
and a few percent of them suffice. In a starved run a fifth of them had no usable result from their [walk](directory-lock.md), and two fifths found the directory's validity expired.
The floor is about 0.7 s at this rate: 0.3 s to reconnect, 0.25 s of the mount's processor time for 4,096 calls, and a put's two round trips.

## What failed

Two changes to the mount are in the history, just before the commit "mount: revert the walks after an outage". Together they gave 1,245, 1,777 and 1,720 ms in the first three rows, which is within the spread.

- A lookup of a directory that has stalled for 100 ms reads its caller's path, as later ones do.
- While failed over, an open reads before it takes one of a congested directory's six permits.

## A second site is lost

The stall in the simulator, in ms, over six seeds that cover each pair of sites:

| The first site returned from | At the same instant | 150 ms before | 300 to 1,400 ms before |
| --- | --- | --- | --- |
| A pause or a cut | 374-429 | 250-388 | 203-385 |
| A crash | 487-612 | 352-463 | 180-336 |

Only the first cell of a crash misses 500 ms. Restarted voters do not know their last grants, so they cannot report the end of any lease for 404 ms, and the removal then needs a commit.

## A stalled disk counted as starvation

Seed 32000169 filled the log with a site down and a disk hung. The node had lagged just before, so its executors counted as working for 10 s, as those
of a starved node do. A report that it is leaving now ends that. `TestH7ExecutorsOfStalledDiskAreCopiedDespiteEarlierLag` has the case.

## Seeds

3,730 new seeds ran, of which 860 were biased to partial partitions: 960 before these changes, 1,730 with them, and 1,040 with the deferred rounds and paced batches
as well. Two failed, because the simulator tried to damage a directory as a file, and none broke a check. **That is far from the 20,000 that were
planned.** A seed takes a few CPU seconds, and they had only idle time on a busy machine.
