# Cache leases

The admission penalty described here was later replaced (read-routing.md).

## Problem

A node without the key's executor asked one on every read, so a hot key loaded two executors per site however many nodes
read it. The mount asked a node four times for one open, read and close, and reached a quarter of an in-memory FUSE file
system's rate (`mount-speed.md`). Any cache of the answer must be revoked before a write becomes visible, and a commit
had 3 to 9 ms left of its 50 ms target.

One fact shapes every option: a receipt covers a prefix of a stream. A write that waits for a reader delays all later
writes too, whatever their keys.

## Options

| Option | A write waits for | Status |
| --- | --- | --- |
| Validation on every read | Nothing | `cache_coherence: validate` |
| Pulled leases of 4 ms | The leases that were running, at most 4 ms | `pull`, the default |
| Pushed invalidations, leases of up to 600 ms | Every holder's acknowledgement, or its lease | `push` |
| A fixed delay of every receipt, and every result valid that long | 2 to 3 ms, always | Not built; its constant `object.ReadLease` is gone |
| Clients as holders, with the node as their grantor | The same as pull, twice | Not built |

The fixed delay has one advantage over bindings: it covers a key's first read, which is most of what the mount needs. A
**validity** keeps that without the fixed cost. The directory stores the end of a 3 ms lease in a table slot that the key
hashes to, and only a write to that slot waits. It has no holder and cannot be revoked, so a node passes it on to clients
and no client can hold up a write for longer. A binding hit passes on the rest of its lease in the same form, and the
holder then delays its acknowledgement. Validities and bindings share one directory, admission policy and receipt limit.

Push is the same code with a long lease and an outstanding request that the directory answers when the queue is not
empty. Its lease was meant to be a second, but no cache lease may outlast the roster lease.

## The three designs

`BenchmarkCoherence`: 21 real node processes, 12 of them holders with a client each, on one 8-vCPU AMD EPYC virtual
machine, round trips of 20, 30 and 40 ms, 10 s a run, modes alternating, at 381bac9. Cells have one value per run. The
readers are closed loops, so a slower read lowers the rate. The host was busier during the third runs.

| Read-mostly: 24,000 reads/s offered, 10 writes/s, Zipf over 1,000 keys | validate | pull | push |
| --- | --- | --- | --- |
| Reads served, 1,000/s | 16.5, 16.8, 16.2 | 21.7, 21.5, 19.7 | 21.6, 20.9, 17.1 |
| Requests to executors, 1,000/s | 16.5, 16.8, 16.2 | 7.1, 7.2, 6.8 | 2.7, 2.7, 2.8 |
| Read p50, ms | 0.46, 0.45, 0.48 | 0.20, 0.23, 0.28 | 0.22, 0.23, 0.32 |
| Commit p50 of those keys, ms | 45.9, 44.9, 45.0 | 45.9, 46.4, 47.9 | 45.6, 46.5, 48.5 |
| Commit p50 of keys that nobody reads, ms | 45.6, 45.4, 45.6 | 44.1, 44.8, 45.6 | 44.5, 45.2, 47.7 |
| Longest commit, one holder paused for 1.2 s of every 2.5 s, ms | 54, 55, 54 | 55, 54, 60 | 442, 505, 457 |
| Commit p99 of unread keys in that run, ms | 53, 54, 53 | 51, 51, 55 | 349, 435, 396 |
| Longest commit, 11 holders paused, ms | 51, 54, 65 | 52, 60, 55 | 519, 528, 561 |

| Write-hot: 3,000 reads/s offered, 300 writes/s, Zipf over 100 keys | validate | pull | push |
| --- | --- | --- | --- |
| Commit p50, ms | 43.8, 44.1, 44.0 | 44.1, 44.2, 42.8 | 43.9, 44.7, 47.1 |
| Requests to executors per read | 1.00 | 1.00 | 1.04 |
| Longest commit, one holder paused, ms | 58, 53, 56 | 62, 56, 73 | 338, 477, 415 |

Pull is the default. It gives reads what push gives, costs write-hot traffic nothing measurable, and a paused holder does
not show. Push sends 2.6 times fewer requests, because at 700 reads a second per holder and executor most of pull's
requests are renewals. It stays as a switch for that. A node that reads from an executor less than once per lease gains
nothing from pull.

## 600 holders

`BenchmarkFanOut`: 609 real node processes, 6,000 reads and 3 writes a second of one object, 15 s a run, about 45 writes.
32 AMD EPYC vCPUs, at 5203399, when a renewal was still due at half the lease. Messages are the socket writes of the
metadata nodes beyond a run without writes. At this write rate about 2,000 of them are the log's own empty batches.

| | Holders | Commit p50, ms | Messages per write | Invalidations per write | Lookups given a binding, per write |
| --- | --- | --- | --- | --- | --- |
| pull | 6 | 46.0, 45.6, 45.3 | 2033, 1978, 2070 | 5.6, 5.6, 5.2 | 318, 343, 317 |
| pull | 600 | 47.4, 47.3, 45.8 | 1936, 1881, 1936 | 492, 518, 537 | 2099, 1955, 2265 |
| push | 6 | 45.9, 45.2, 45.8 | 2051, 2082, 2052 | 5.9, 5.7, 5.7 | 119, 105, 120 |
| push | 600 | 51.6, 47.8, 47.6 | 2771, 2708, 2776 | 549, 522, 506 | 634, 611, 589 |

Fewer than 600 are invalidated because two writes sometimes come closer together than a holder's reads. Each of the 600
reads ten times a second, so under pull nearly every read renews an expired lease: this run measures what holders cost a
write, not what they gain.

A first attempt on 8 vCPUs measured only the machine: commit p50 293 ms with 600 holders, at a load average of 45.

## The workload file

`workloads/fan-out.yaml` on 90 nodes and 8 vCPUs, with `--generator-processes 4`. The longest write stall was 115, 133 and
111 ms with pull, and 450, 390 and 447 ms with push. When nine nodes were killed it was 62, 57 and 54 ms against 169, 360
and 202; a commit itself takes 45. No run had a violation, and none met the SLO: on that machine warm
reads, which wait for no lease, had a p99 of 28 to 130 ms. With one generator process, push gave 53, 292 and 364 ms against
50, 106 and 136. A client uses eight nodes of its site and prefers those with the executor, so few paused nodes held anything.

## What each setting gains

Same machine and benchmark as the three designs, three alternating runs.

| Read-mostly, pull | Requests to executors/s | Commit p50 of read keys, ms |
| --- | --- | --- |
| 4 ms, renewed at half | 8681, 8661, 8580 | 46.8, 46.9, 46.3 |
| **4 ms, renewed at three quarters** | 7160, 7190, 7079 | 45.8, 46.7, 46.4 |
| 8 ms, renewed at three quarters | 4999, 5021, 5054 | 50.2, 48.8, 49.2 |

| Write-hot, pull | Commit p50, ms | Requests to executors per read |
| --- | --- | --- |
| Every key is leased | 44.3, 44.3, 44.2 | 0.98 |
| **With admission** | 43.8, 43.5, 43.9 | 1.00 |

Admission gains only half a millisecond there, less than expected. A write-hot key is pending most of the time and is not
leased anyway, and at that read rate most leases have ended before the write. Busy holders of often-written keys, which the
adaptive penalty is meant for, were tested in a model (`TestOnlyKeysThatPayAreBound`) and not timed.

`booking.yaml` through the mount, with a fifth of the keys, no fault and 3,000 operations/s on 8 vCPUs, shows the validity
alone, because a mount in a site of three reads at the executor. Warm-read p50 was 2.4, 1.5 and 1.4 ms with pull, against
4.0, 3.5 and 4.3 ms with validate. Commit p50 was 49.7, 46.0 and 45.7 ms against 49.7, 48.8 and 50.2: that machine is short
of CPU, and the saved requests outweigh the held receipts.

## Rules beyond the listed hazards

- **An entry outlives its invalidation.** Streams arrive out of timestamp order. If a write at 100 made the directory
  forget the holders, a write of the same key at 96 would wait for nobody.
- **A layout change invalidates too**, and blocks new bindings while it is pending. It keeps the version, so no receipt
  waits. Without it a binding would name blocks that are collected later.
- **A create does not touch the holders of its existing parents**, or every put would wait for the readers of its directory.
- **A late reply cannot bring back an old epoch.** The holder has forgotten what it acknowledged in that epoch.
- **A hit rereads a generation counter.** An entry that is evicted during the read misses its invalidation, and would
  otherwise pass under the lease that came with it.

## Do the tests notice?

Each rule was removed in turn. Every removal fails a scripted test. The last column is the random simulator, seeds 1 to 24.

| Rule removed | Scripted test | Seeds that fail |
| --- | --- | --- |
| H13: receipt invalidates holders | `TestH13ReceiptInvalidatesHolder` | 24 |
| H13: a pending key is not settled | `TestH13ReceivedKeyIsInvalidatedAndNotSettled` | 17 |
| H13: only a settled key is leased | `TestH13PendingKeyIsNotLeased` | 20 |
| H14: a record needs a live lease | `TestH14RecordWithoutLeaseIsNotFresh` | 24 |
| H15: register, then check | `TestH15WriteDuringGrantFindsTheLease` | Not run |
| H15: an overtaken reply is not bound | `TestH15ReplyOvertakenByInvalidationIsNotBound` | 9 |
| H16: invalidations repeat | `TestH16LostInvalidationIsRepeated` | 18 |
| H17: receipts obey the limit | `TestH17PausedHolderDelaysOnlyItsKeyByOneLease` | 16 |
| H17: a sent renewal releases nothing | `TestH17SentRenewalDoesNotReleaseReceipt` | 4 |
| H17: eviction; reset; an earlier write; a closed session | `TestH17ForgottenHolderStillHoldsReceipt` | 1; 2; 1; not run |
| H17: a write waits for a validity | `TestH17WriteWaitsForValidity` | 4 |
| H17: an acknowledgement waits for passed-on validity | `TestH17AcknowledgementWaitsForPassedOnValidity` | 0 |
| H18: a new epoch drops bindings | `TestH18NewEpochDropsBindings` | 8 |
| H18: a late reply restores no epoch | `TestH18LateReplyDoesNotRestoreEpoch` | 0 |
| H18: reset on a detached executor, and on rejoining | `TestH18DetachedExecutorEndsBindings`, `TestH18RejoinedGrantorEndsBindings` | 2 for both |
| H19: a superseded record is not settled | `TestH19SupersededRecordIsNotSettled` | 8 |
| H19: nor is a parent that is about to be created | `TestH19AbsentKeyIsNotSettledBeforeItsCreation` | Not run |
| A cache lease ends within the roster lease | `TestLeasesEndWithinRosterLease` | 0 |
| The generation counter | `TestConcurrentHitsAreNeverStale` | Not run |

H14's own rule, that a read never joins a lookup in flight, has no code to remove: the router shares no lookups.

The first test on real processes required an answer from a woken node at once. After a pause of over a second a node
refuses with `ErrUnavailable` until its next heartbeat is answered. The test now retries that error, at woken nodes only.

## The router

- A binding hit takes no lock and no allocation: 59 ns on the shared machine, plus 70 ns for the clock.
- `CLOCK_BOOTTIME` cost 325 ns as a system call. `internal/clock` uses Go's monotonic clock and makes the call only after
  the wall clock has moved against it, which a suspension causes. No real suspension was tested.
- The first attempt of a lookup or commit has no goroutine, channel or timer. One goroutine sweeps them for hedges. A lookup
  that leaves the node still allocates its state and a callback. This change was not measured by itself.
- Hedges to a replica that answers other calls have a budget, because under overload their handling took 7% of a profile.
  `peer-mix.yaml` at 120,000 operations/s on 8 vCPUs served 84, 114 and 105 thousand with it and 91, 94 and 103 without,
  which is within the noise.

## The rules at `71639a7`

A node that does not run a key's executor can keep the key's record, or its absence, as a **binding**. It answers from the
binding without a message while it holds a **cache lease** from that executor's process. It lasts three round trips,
at least 4 ms and at most 24 ms; from a round trip of 18 ms nothing is bound. One lease covers all of
its bindings from that process. Lookups renew it, a busy node renews it ahead, and an idle node sends nothing.
A busy Go client is a holder too. Its invalidations are always pushed, its lease is always
12 ms, and a process grants leases to at most 2,048 clients.

- **A write sends nothing to holders.** The process's **cache directory** queues one invalidation for each and forgets
  them, and the next renewal returns the queue. The write becomes visible once the running leases have ended or been
  acknowledged. A paused or dead holder therefore delays it, and the writes behind it, by at most one lease.
- **Every lookup is bound**, unless its key is being written. At a high write rate nearly every commit therefore waits for one
  lease. A key that keeps being written more than once a second gets a validity of at most 12 ms.
- **A key that is being written** has no lease. Beyond four lookups in flight, a node's reads of it share one every 4 ms.
- **Validity.** A client or mount can ask for a lease of 3 to 20 ms on a single result, even on a key's first read. A
  mount keeps its records in the client's cache. Beside each binding it asks for 5 ms more than its round trip to a node,
  and for longer on directories and after a failover.
- **Limits.** The directory takes at most 1/64 of `memory_limit` and evicts its oldest keys. It serves 4,096 holders. A
  holder loses all its bindings when 64 KiB of invalidations wait for it, or after a minute without a renewal. A node that
  reads from a process less than once per lease gains nothing, and no key is bound across sites.

`tierstore stat --locations KEY` lists the holders. `tierstore_router_binding_hits_total` counts the reads without a
message, and `tierstore_directory_held_receipts_total` the rounds that waited.
