# Routing reads by partition

## Problem

A client sent a key to the best of eight random nodes, which among 300 is the key's home 3% of the time. A read then made
three calls: to that node, to the executor and to the home. Every node read from every executor, too rarely to keep a
lease. With 45 metadata nodes and 96 others on separate VMs, bindings answered 0.8% of the reads.

## Homes

`cluster.SiteHomes` gives each ordinary node to one partition, and a key's home is the best of its partition's group. A
router already kept to one of a partition's two executors, so one lease covers a home's keys. Nodes send clients the groups
in the reply to a probe. Routing is a hint, and no safety rule depends on it.

| Choice | Rejected | Reason |
| --- | --- | --- |
| Groups by rendezvous with a capacity | Index modulo the partition count | Removing a node would move most homes. Now it moves under 5% of the keys |
| One group below three nodes per partition | Always groups | Four nodes for three partitions would differ twofold in load |
| Only a busy client dials homes, eight at once, and no read waits for it | Dial on first use | Light clients would take a connection at every node |
| A home is probed when it is late, or after 64 requests | Every 100 ms, like a candidate | 2,850 probes a second, as many as a mount's reads |
| A home is suspected after 50 to 75 ms | A timer for each read | A read of a pending key takes that long at any node |
| A hot key spreads over its group, and a group with twice its share over the site | Always over the site | Each node would need a lease from the hot key's executor too |
| Beyond four in flight, the reads of a key share one unsent lookup | Sharing a sent one | H14 |

The last four have unit tests, and their gains were not timed.

Routing alone, on those VMs with 16-byte values and a site down, one run each:

| | Eight nodes | Homes |
| --- | --- | --- |
| Socket writes/s of an executor | 10,800 | 5,700 |
| Socket writes/s to clients, per VM of six nodes | 5,000 | 19,000 |
| Read p50 at 200, 400, 600 and 800 thousand operations/s, ms | 14, 20, 22, 23 | 12, 23, 40, 45 |
| First failures, operations/s | 800,000 | 600,000 |

**That is a loss where packets are the limit.** I had counted calls. A client with eight connections gets nine replies in a
packet, and one with 96 gets 2.3; those VMs send at most 22,000 packets a second. A client configuration that lists one home
of each partition should restore the batching, at the cost of a hop for stored bytes. The same run showed a twofold
imbalance from the eight candidates, with executors among them. Commits now go to homes too, and clients avoid the metadata
nodes of a site that has groups.

## Leases

The admission penalty kept delayed receipts below a fifth. With 960 writes in a round, any useful set of bindings delays
nearly all of them, so the penalty rose until nothing was bound. Now every lookup is bound and the length of the delay is
limited instead.

`go test ./internal/binding -run '^$' -bench SiteAtPeak -benchtime 1x -count 3` drives the real directory and caches in
simulated time: one executor and 24 homes at their share of 1.5 million reads and 120,000 writes a second, with the
distributions of `booking.yaml`. Cells have the hits in percent for three seeds, then the calls to the executor per second.

| Change, cumulative | Round trip 0.2 ms | 1 ms | 3 ms | 5 ms |
| --- | --- | --- | --- | --- |
| Homes, with the penalty | 8, 10, 7; 55,000 | 2, 6, 5; 57,000 | 3, 4, 3; 58,000 | 0, 0, 0; 59,000 |
| No penalty, leases of 4 ms | 81, 80, 80; 16,000 | 76, 75, 75; 19,000 | 54, 54, 55; 33,000 | 1, 1, 0; 59,000 |
| Leases of three round trips, 4 to 12 ms | 80, 80, 81; 16,000 | 81, 79, 81; 20,000 | 80, 80, 81; 18,000 | 81, 81, 81; 15,000 |
| Its receipt delay, p50 and maximum, ms | 4.0, 4.1 | 4.0, 4.3 | 7.8, 10.3 | 11.1, 12.2 |

The last row is what commits pay: with the penalty the median was zero. From a round trip of 9 ms nothing is bound, since
the lease would delay writes and answer little. Renewals now share the lookups' connection, and so their packets.

**The first version had no bound.** The model showed delays of 22 ms at a round trip of 3 ms, and 85 ms at 5 ms. An entry
had one timestamp for all its revocations. A lookup of a pending key records its holder before it finds the key unsettled,
the next write revoked that holder, and the first write waited for it too. Each revocation now has its own timestamp
(`TestWriteDoesNotWaitForTheHoldersOfLaterWrites`).

A validity above 12 ms, which directories and mounts that have failed over ask for, goes only to a key that has not been
written for a second (now: that is rarely written, `mount-failover.md`). Many such keys can still delay many receipts.

### On real processes

`booking.yaml` with a third of the keys and no fault, on one 8-vCPU VM, alternating, with no violation. The new side also
has the shared lookups.

| | With the penalty | Without |
| --- | --- | --- |
| 36 nodes, Go client, 6,000 operations/s: commit p50 / p99, ms | 48 / 80; 46 / 61 | 45 / 58 |
| The same at 20,000, which saturates the VM: failed of 120,000 | 249; 0; 0 | **4,430; 5,253; 4,565** |
| Operations per CPU second there | 3,256; 3,416; 3,397 | 3,335; 3,441; 3,366 |
| 9 nodes, mount, 3,000 operations/s: commit p50 / p99, ms | 3,611 / 6,832; 51 / 104 | 49 / 425 |
| The same at 10,000, saturated: succeeded of 80,000 | 60,710; 52,352; 54,885 | 54,216; 60,398; 57,075 |

A saturated site of 12 nodes rejects 4% without the penalty, and the cause is not known. The nine-node runs are too noisy to
show a difference of a few milliseconds.

## Not done

- The 80% is simulated. No real cluster has shown it at the peak.
- A mount on a slow network asks for more validity than a home's lease has left, so its reads go on to the executor.
- `ReadMany` sends all its keys to the home of the last.
- The client, the router and the block store still have their own retries and health checks. They share only `admission.RetryBudget`.
