# Runs on separate machines

The target was 3 x 300 nodes at 1.5 M reads and 120,000 writes a second, inside the SLO, with a site down, and 80% of
linear from 9 to 45 metadata nodes. Both were missed. docs/scaling.md at 2ecec51 has their figures, peak-run.md the later runs, and node-count.md the
collapses found on the way. The first runs used about 390 core-hours of VMs.

## The network decided the SLO

I measured the VMs' tunnels first: 3 ms at the median inside a site, and 50-190 MB/s. So "the highest rate inside the
SLO" does not exist for a site that spans VMs. I ran each size near the rate at which commit p99 passes 100 ms instead, and
kept a layout with one VM per site to test the real SLO. There, through a site and a node, 3 x 10 nodes met it at 7,000
operations/s and missed the warm-read limit at 10,000 (5.7 ms) and 15,000 (13.6 ms). 3 x 3 nodes missed it at 12,000
(7.9 ms) and 20,000 (10.5 ms, and commit p99 114 ms).

Rates were found with steps of 4-5 s in one run, because each `bench` run preloads again. Such steps are noisy, and a
step's figure is the median of its seconds' percentiles, which is kinder than the percentile of the step.

## Metadata nodes

metadata-mix.yaml, with a VM for each metadata node. The table gives commit p50 / p99 in ms.

| Build, vCPUs | Nodes | 10,000 ops/s | 30,000 | 60,000 | 110,000 | Highest commits/s |
| --- | --- | --- | --- | --- | --- | --- |
| a239ab4, 2 | 9 | 57 / 80 | 116 / 225 | collapse | | 9,800 |
| | 21 | 81 / 128 | 248 / 396 | | | 10,000 |
| | 45 | 67 / 103 | 231 / 357 | | | 12,000 |
| 2a53a77, 4 | 9 | 119 / 643 | 62 / 109 | 135 / 311 | 2,154 / 4,260 | 22,600 |
| | 45 | 65 / 97 | 71 / 98 | 78 / 110 | 87 / 145 | 49,500 at the last step |
| da46b89, 4 | 9 | | 52 / 77 | 84 / 237 | | 22,600 |
| | 21 | | 70 / 100 | 96 / 152 | | 24,400 |
| | 45 | | 67 / 95 | 71 / 91 | 83 / 122 | 57,700 |

The first build did not scale at all. A late gate made a node change its parent and subscribe again, the voter filtered the
log again under its lock (67% of its CPU), and the gate was later still. Past saturation, nine nodes fell from 9,800 to 200
commits/s while the WAN carried 600 KB for each. relay-tree.md and site-gates.md have the fixes. A fifth of the reads also went
to another site, because the router avoided a neighbor for a second after a lease had lapsed for a millisecond. It now avoids
it for 20 ms; that landed together with reads waiting for the lease, so its own gain is unknown. The machines grew between the
builds too, so the table does not isolate any change.

The 643 ms at the lowest rate is from VMs in their first minute. A fresh VM's first access to each page is very slow, and one
preload took 21 s on fresh VMs and, at half the size, 2.8 s afterwards.

log-bandwidth.md continues from here.

## 3 x 300

The first ramp went on to 330,000 operations/s. Between 150,000 and 260,000 the voters reached 150-180 MB/s and members were
evicted. Afterwards the audit crawled at 17,000 reads/s with the CPUs full and about 80 packets for each read. I abandoned
the run after 140 s of audit, so it has no report and no history check. Each late request pinged its peer every 10 ms, and in a
large cluster no two share a peer. A peer that has answered is now left alone for 0.25 ms per node. The next ramp reached 220,000 and
recovered, but it also stopped lower and had half the data, so recovery from the deeper overload is not shown.

Both runs with faults passed the history check, over 5.5 and 8.7 million accesses. The first used 2a53a77, as did the smaller
sizes, and the second da46b89 with that change. `fsck` of 7,152 blocks took 5.2 s with 301 nodes dead.

## The cold data

I loaded it with one streaming `put` of 0.7-2.8 GB from each VM at once. Most of them timed out on the full links, which I
noticed only after the runs at 3 x 30 and 3 x 100, so those have no cold data. Sequential puts of 8 MiB loaded 27 GB into
900 nodes in under a minute without an error. Uploads now slow down under such contention instead; see `overload.md`.

## Mounts

One run, with three metadata nodes a site that also carried a mount each. I had not counted on four lookups for each file
operation, one of them for the directory that `bench` adds. At 20,000 operations/s a warm read already took 13 ms. The
mounts used 0.42 ms of CPU for each operation, the generators 0.42 and the nodes 0.41. More metadata nodes would probably have
helped, but the budget had run out. Mounts on 900 nodes were not run.

A second run, on 7fc7892, had nine metadata nodes a site, larger VMs, and a mount that makes 1.4 requests for an operation.
It completed 161,000 operations/s where the first completed 100,000, and its median warm read at 20,000 was 5.5 ms. The run
does not separate the three changes. To save machines the site that is killed had 9 VMs instead of 30. A tail of seconds
remains from 130,000 on. I did not find which mounts it comes from; the VMs that also run executors were the busiest.

The same VMs then ran 3 x 300, which ended in the collapse of leader-window.md. Before the site was killed, that run had 1,500
failures and a p99 of 600 ms. I attribute them to the site whose 300 nodes shared 72 vCPUs, because they ended with it.

## Joining

Twelve nodes, three of them metadata nodes, joined a cluster of twelve on three VMs under 5,000 operations/s, from a second
`tierstore init`. No operation failed, and commit p99 was 78 ms.
