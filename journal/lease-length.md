# Leases that follow the round trip

## Problem

With every lease at 4 ms, a grantor bound nothing from a round trip of 3 ms, and that round trip includes queueing. Measured on real
processes before this change, hits fell from 65% to 0.4% at 3 ms. So a slow executor got three times the lookups, and stayed slow.
A client had a second switch: after 250 ms of late renewals it asked for no binding for 2 s.

## Options

| Option | Result |
| --- | --- |
| Keep 4 ms | No hits from 3 ms |
| Raise only the maximum to 24 ms | Hits up to 18 ms, where the old cut-off returns. A queue of lookups reaches that |
| **No cut-off, and renewals that avoid the queue** | Chosen |
| A cut-off by the least round trip ever seen, which load cannot raise | Not built. It spares writes one lease when a client names a distant site as its own, which is a mistake of configuration |

- A lease is three round trips, from 4 to 24 ms, for nodes and clients alike.
- A late reply to a lookup starts a renewal if one is due. A node also needs four lookups within one lease that only confirmed a cached record: at first every
  late lookup renewed, which is work that rises with delay. A node whose lookups take over 8 ms renews on its control connection.
  A client always had a connection for that.
- A client samples its round trip from renewals. Its replies do not say how long they waited for a write, so they only lower the estimate.
- A renewal is due no sooner than a third into the lease. Otherwise a holder with queued lookups would renew back to back.

Deleted: `Directory.isLeaseUseful`, and the client's suspension with its two timers.

## Thousands of holders

`BenchmarkPausedHolders`: the real directory and holders in simulated time, with one partition's share of the peak. A twentieth of the holders is always
paused, each for 200 ms. The receipt delay is what leases add to a commit. One run each; the figures do not depend on the machine.

| Round trip, ms | Holders | Receipt delay p50 / longest, nodes, ms | The same, clients | Hits |
| --- | --- | --- | --- | --- |
| 0.2 | 24 | 3.8 / 4.1 | 0.3 / 3.1 | 56% |
| 0.2 | 2,000 | 4.0 / 4.1 | 0.3 / 3.6 | 1% |
| 3 | 24 | 7.0 / 10.3 | 4.0 / 8.5 | 55% |
| 3 | 2,000 | 10.0 / 12.2 | 4.5 / 8.1 | 2% |
| 10 | 24 | 15.0 / 24.3 | 14.3 / 24.2 | 55% |
| 10 | 2,000 | 24.2 / 24.3 | 17.7 / 24.0 | 4% |

The number of holders moves the median toward one lease, and never past it. Two thousand holders that share one partition's reads each read
once in 30 ms, so they gain nothing: the table shows their cost. I had expected paused clients to set the median, but a client holds a write
only in the first lease of its pause.

## The 120 ms of a mount remain

A mount that has failed over is 20 to 40 ms from its nodes. A validity counts from before its request, so one of 24 ms has ended when it arrives, and every
kernel message then costs a round trip under the directory's lock. [That limit was tried twice](bug-94-contradictions.md), and calls failed with `EBUSY`.
A revocable lease would shorten the wait to one round trip for a running mount, but not for a paused one. At a slow node in the mount's own site the
limit could be 24 ms, but then load would turn off the validity of directories, which is the loop that this change removes. Both cases stay a known issue.
