# The peak with 16-byte values

The goal was 1.5 M reads and 120,000 writes a second on 3 x 300 nodes with a site down, with values so small that only
the count of operations matters. **It was missed.** 900 nodes completed 790,000 operations/s for 4 s, and collapsed in each
of three runs. The runs used about 515 core-hours, much of it on idle VMs: they took five minutes to start, and one run missed its start time.

Every figure is from one run. A step lasts 3-6 s, and its percentiles are typical of its seconds. Read percentiles cover all reads.

## 189 nodes on 48 VMs

Each of 30 surviving metadata nodes had its own VM. 96 other nodes and 16 generators shared 16 VMs of 8 vCPUs. The second
row adds the first commits of read-routing.md and ordering-voters.md, so it does not isolate them.

| Read p50 / commit p50 in ms, at operations/s | 200,000 | 400,000 | 600,000 | 800,000 | Most completed |
| --- | --- | --- | --- | --- | --- |
| `ead9577`: eight random nodes for each client | 14 / 84 | 20 / 103 | 21 / 110 | 23 / 118; 0.7% failed | 1,160,000 of 1,600,000 |
| Reads go to their homes | 12 / 80 | 23 / 87 | 40 / 110; 0.4% failed | 45 / 124; 2% failed | 1,000,000 of 1,200,000 |

With writes alone, `ead9577` had a commit p99 of 100 ms at 60,000/s and saturated at about 105,000/s, with "the log is ahead
of the executors". The voters used under one core. I attribute it to the top directory's partition, but did not confirm that.

With the real value sizes, the second build completed 200,000 operations/s without a failure, 300,000 with 0.5% rejected
and 390,000 with 1.5%. The generators fell behind, so that run is void.

### The limit is packets

I expected CPU or bytes. But a VM sent about 22,000 packets a second at every rate from 280,000 to 1,000,000 operations/s,
while 3.5 to 5.8 of its 8 vCPUs were busy. Beyond about 16,000 its round trip grew, and TCP merged the rest. Routing to homes
halved the executors' socket writes, from 10,800 to 5,700 a second, but quadrupled those to clients.

| Tried | Result |
| --- | --- |
| The lowest scheduling priority for nodes and generators, so that the tunnel runs first | Read p50 20 ms before and after |
| CUBIC instead of BBR in one site | Warm-read p50 41 ms, against 35 in the other site |

So the large run got many small VMs instead of a few large ones. An executor would have to send 62,000 lookup replies a
second, and a home's 20 outstanding calls were too few to coalesce. A connection with four now waits up to twice its socket's
lowest round trip, at most 2 ms. That changes nothing on loopback. **Its own gain was not measured.** At 790,000 operations/s
an executor sent 19,000 packets a second, its replica's included, for about 33,000 calls.

## 900 nodes on 320 VMs

`b46fc3c` with that coalescing, on 1,118 vCPUs. In each surviving site the voters had 4 vCPUs and the executors 6. The other
nodes ran in pairs with a generator, on 3 vCPUs, or on 4 with a mount as well. The cluster served within 20 s of its start.

| Run | 162,000 | 405,000 | 810,000 | 1,215,000 |
| --- | --- | --- | --- | --- |
| Clients know all 285 homes: completed; read p50 / p99, ms | All; 11 / 480 | 325,000; 17 / 420 | 550,000; 90 / 590 | Collapse |
| Each client lists one home of each partition | All; 7 / 116 | All; 11 / 250 | 790,000; 17 / 790 | 1,000,000 in the first second, then collapse |

In the first run each client had 285 connections with 20 requests a second on each, so nothing was batched, and the test
network sets up a link on its first use. For the second I computed the groups of homes outside the product and wrote each
client's configuration. A client should choose such a subset by itself where values are small.

The third run offered a constant 600,000/s to the second run's cluster, five minutes after its collapse. It collapsed within
6 s, and completed about a tenth for the remaining minute. One executor's host was withholding 2.3-2.9 of its 6 vCPUs, and two
others were at the packet limit. The second and third runs had no violation, in 14.8 and 14.0 million accesses, and their audits
passed about 15 s after the load ended. The first was restarted before its check.

60 mounts carried a tenth of the load. At 1,400 operations/s each, a mount used 0.8 cores and its generator 0.5, which filled
the VM. I suspect that they are the read p99 above. They never reached 2,700.

### The collapse

1. An executor falls a second behind the log, and is evicted. Its partner gets twice the lookups, and follows.
2. A refused lookup asked every executor of its partition, in both sites, again and again for 3 s. Routers counted 7-10
   failovers and as many hedges for each lookup.
3. Executors spent 80% of their CPU time on the frames of their connections, sent six times their usual bytes, and could not rejoin.

Now each lookup tries every replica once, and only four for each slot group go on. The others wait for one of those to end.
Exponential backoff was rejected because a pass already takes two WAN round trips, so it would save little. A token bucket
was rejected because it would also limit the rate at which the waiting lookups drain. **The change has not run on 900 nodes.**
Routers have since stopped asking executors outside the roster at all; see [starvation](starvation.md). That leaves step 1. An executor that lags should probably shed lookups before it is evicted.

## 165 nodes, with leases that follow the round trip

The last run, on `bf52d3c`, is in docs/scaling.md. Leases answered 67% of reads, against under 1% before, and an executor sent 4,000
packets a second at 300,000 operations/s over three sites. That should move the limit of the 900-node runs, but the budget
had ended. Four times the load for 6 s, with five voters left, caused no collapse. That does not prove the limit on retries,
because a cluster of this size had not collapsed without it.

21 metadata nodes saturated at 14,000-20,000 commits/s of metadata-mix.yaml, where `9c49552` reached 26,300 on another layout.
45 reached 63,000-83,000, against 72,400. I did not find out whether the first is a regression.

## The benchmark at this size

- Generators have weights and their own interfaces, a run can start with a site down, and `--progress` shows each second.
- Dialling 346 generators one after another took 18 s; it is parallel now.
- Merging 44 million operations from 346 generators took 15 s, and checking them 19 s more, though most had failed.
- A synthetic history of 115 million booking operations took 37 s to analyze and 45 s to check, on 4 cores and in 17 GB.
- Clock errors were up to 10 ms on 900 nodes and 3 ms on 189, so shorter staleness is invisible there.

## What this implies for values outside the log

- It is still needed on these links. Relay voters send 62-78 MB/s at 250,000 operations/s with the real sizes, so about 450 MB/s
  at the peak. With 16-byte values they send 13 MB/s at 80,000 commits/s.
- It is not the next step. The cluster fails at half the peak with no value bytes at all, in the executors' lookups.
- Packs add packets, and executors have none to spare. Certificates should travel inside the relay tree's existing messages.
- A read of a packed value needs a second call unless its home has the bytes. That conflicts with giving each client few homes.

The runs that docs/scaling.md had are now in [measurements](measurements.md#large-clusters-scalingmd).
