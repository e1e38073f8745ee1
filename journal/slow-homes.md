# Homes that are slow but not silent

## Problem

On 900 nodes about 15% of the machines had lost half of their processors to their hosts at any time. A home on one answered in 700 to 1,400 ms,
and kept its whole share of requests. A client suspected it after 75 ms of silence, but any reply to a probe, however late, made it healthy again.
A node with a saturated link replies all the time, and was never suspected.

## Options

| Option | Verdict |
| --- | --- |
| Hedge each late request | Not built. Work would rise with delay ([retry-budget.md](retry-budget.md)) |
| Compare the latencies of requests | Not built. They include waits for executors, disks and commits, which another home would have too, and it costs each request a clock reading |
| A fixed limit on the probe | Not built. Under a common overload every home would exceed it |
| Nodes report their own scheduling delay | Not built. It misses a saturated link |
| **Compare a moving average of the probes with four times the site's median, and at least 40 ms** | Chosen. At most half of the nodes can be slow. Over slow links the factor is now [two](shed-lookups.md#congested-homes) |

A sample counts as at most three times the threshold and has a weight of a quarter, so it takes two late probes. A late one is repeated after 100 ms.
A slow home gets one probe a second from each client, and returns after about four prompt ones. Its keys go to the next home meanwhile, whose cache is cold for them.
Sites whose homes are the executors are left alone: a slow node there delays all writes anyway, and its partner would get twice the lookups.

## Result

Only simulated, with eight homes and 400 calls a second. One home runs every 400 ms, or has a round trip of 700 ms. Within 2 s no call takes 100 ms, at 1.00 attempts
a call. One pause of 600 ms, and 100 ms more for all homes, leave no node slow. Pack writes and reads between nodes have their own suspicion, which was not changed.
