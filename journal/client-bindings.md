# Bindings in the client

## Problem

The target for a warm read is p50 0.2 ms and p99 2 ms at half of the peak load. `peer-mix.yaml` at 130,000 operations/s gave
0.69-0.75 and 2.5-2.9 ms. The median breaks down like this, on 32 vCPUs:

| Part | ms | How it was found |
| --- | --- | --- |
| The generator's lateness | 0.05 | `generator_lag_ms` |
| The burst of 13 operations, and the handoff to a worker | 0.10 | A read that needs no message takes 0.15 |
| Two socket writes, and waking the node, the client's reader and the caller | 0.25 | A read at a node without coalescing takes 0.40 |
| Write coalescing | 0.28 | With it, 0.68 |

So no read that reaches a node can meet the target on this machine, whatever the node does. The replica's lock is not on the
path, and the lookup is 2% of the nodes' CPU time. Polling would remove the wakeups at a core per process, against the target
of five times etcd's work per core, and was not built.

## Options

| Option | Warm read p50 / p99, ms, three runs | Operations per cluster CPU second | Commit p50, ms |
| --- | --- | --- | --- |
| Every read goes to a node | 0.69 / 2.6, 0.75 / 2.9, 0.69 / 2.5 | 17,600, 16,200, 17,300 | 45.1, 45.6, 45.3 |
| **Bindings in the client** | 0.16 / 1.6, 0.16 / 1.8, 0.15 / 1.5 | 16,300, 16,200, 16,300 | 45.3, 45.3, 45.2 |
| Bindings, and no write coalescing | 0.16 / 1.3, 0.16 / 1.2, 0.16 / 1.5 | 14,800, 14,900, 14,700 | 44.9, 44.9, 45.0 |

The client answered 39% of the reads itself, and in `booking.yaml` about two thirds. The earlier cache of 3 ms validities held
only the hottest keys, which in `peer-mix.yaml` are always being written, and `request-path.md` found no gain from it. It is now
the same table's fallback at a node that runs no executor of the key.

**Bindings cost about 5% of CPU at this rate**, which I had expected them to save. The reads that they remove were cheap, because they
shared writes with others. Each batch now adds a push, an acknowledgement and a released receipt at every node, each with a wakeup.
That cost is fixed, so it is repaid at higher rates.

The benchmark has one client per site, which is the best case. A site's reads spread over many processes hit less often, and a
process that reads less than once in 2 ms keeps nothing.

On the final commit the peak rose to 340,000 operations/s. At half of that the warm read is 0.15-0.17 / 1.7-2.4 ms, so the p99 target
is missed in two of three runs. `booking.yaml` with a site down rose from 100,000 to 180,000/s, together with the generator's change in
`load-generator.md` and the other packages' changes; their shares were not separated.

## Decisions

- **The client is an ordinary `binding.Holder`** of the executor's own directory, with no node in between as a second grantor. So
  hazards H13 to H19 have no new code, and half of the simulator's holders are now clients.
- **Pushed invalidations under a short lease.** With pull a write waits out the lease, so admission must keep all but the hottest
  keys unbound. With push under a long lease, a paused client stalls every write. Together, a write waits one local round trip, which
  the voters' fsync hides, and at most 4 ms. The directory therefore admits every key that a client asks for, and leaves clients out
  of the penalty that it adapts for nodes.
- **A connection of its own** carries renewals and acknowledgements, so they are never held for coalescing or behind a large reply.
- **A key is kept from its second miss.** In `booking.yaml` three quarters of the segments are read once.

## What was wrong

- **A hot object that was too large to keep was cached as absent**, for 3 ms, and the client returned `ErrNotFound`. The holder had
  ignored a validity on a nil record. I lifted that for absent keys, forgetting that the client also passed nil for "not kept", and
  did not rerun the client's tests. `TestClientAnswersFromNoPartialOrUnleasedObject` caught it; it was on main for 20 minutes and
  in no release.
- **The cache turned itself off under load.** A client stops asking if its leases arrive late, which is meant for a distant node. It
  judged that by the replies to reads, which queue. At 240,000 operations/s the nodes then got 77% of the reads instead of a third.
  Now only renewals count, and a late reply starts one.
