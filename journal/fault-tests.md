# Checking three interfaces with one history

## Problem

The 23 fault scenarios used only the Go client. The mount and S3 had no check under faults, and cache leases of a few
milliseconds were about to make a stale answer possible in places that had never cached. CI allows about six minutes.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Run each scenario once per interface | Three times the CI time, and no check between interfaces | Rejected without building it |
| Reuse the benchmark's drivers | They retry conflicts, and keep no descriptor open | Rejected: the checker should not share the product's error mapping |
| All interfaces at once, on shared keys, in one history | About 800 operations/s instead of 500 | Chosen |

With one scenario for each ten cores, the package took 335 s in two halves on 32 vCPUs, at a load average of up to 88 from other work.

File calls run in a child process. At first the reason was that the test process forks nodes, and a fork committed the open files.
That was a bug of the mount, which the harness avoided instead of reporting.

## What the load could not show

| Gap | Change | Evidence |
| --- | --- | --- |
| A transaction wrote its first key and read a later one, so two of them never formed write skew | The second key is the first XOR 1 to 3 | A driver that leaves the second read out of the transaction is caught in a 7 s scenario, by a cycle of two transactions |
| No process was started | One in four in-place writes and appends starts a child before its `fsync` or `close` | Not checked against a broken build |
| No read used the page cache | `sendfile` on new descriptors and on those that stay open | With the mount of 2ecec51, a cut-off site answered after 7 s |
| No conditional delete, and no blind write of two keys | Each is 1% of the mix | See `history-checker.md` |
| `ESTALE` counted as a race in sites without a fault | Only on keys that the client or S3 deletes | Not checked against a broken build |

`sendfile` on a descriptor that stays open must return one whole committed value, and fail in a cut-off site. Its freshness is not
checked, since the kernel may answer while the mount is paused.

## Does the check detect a broken lease?

Each row is a build with one rule removed.

| Build | First version of the test | Final version |
| --- | --- | --- |
| A lease holder counts ten times the duration | Caught by `TestPausedNodesNeverAnswerStale` | Not repeated |
| Receipts do not wait for cache leases | **Passed** | Caught, between adjacent sites only |
| The client uses a cached object for 20 ms too long | **Passed** | Caught, even at 2 ms |
| Commits under a lock are not conditioned on its session | **Passed** | Caught as a lost update |

- With 20 ms between sites, an invalidation is at least 10 ms ahead of the acknowledgement, and a 4 ms lease has always
  ended. The test now also runs with no delay and a 1 ms batch interval.
- The load read through `ReadMany`, which bypasses the client's cache. It now uses `Get`, in bursts that qualify for a lease.
- A pause at a random time almost never fell between a lock holder's read and its write. The holder now waits there for 2 s.

## Checking the client's bindings and the mount's longer validity

When clients began to hold bindings, every scenario still passed, and none could have failed. Each hot reader was a pinned
client, and those bypass the cache. Each scenario now has three busy clients and waits for a hit from each. The client has no
counter of hits, so the test counts reads that never wait on their context. A pinned client must show none.

`TestBusyClientsNeverAnswerStale` runs a client in a child process behind proxies. Each row is one run of a build with one rule
removed, at a load average of 48 to 440 on 32 vCPUs.

| Build | Result |
| --- | --- |
| The client counts five times its lease | Caught between adjacent sites only |
| The client counts five times a validity | Caught |
| The client ignores invalidations | Caught |
| Receipts do not wait for clients' leases | **Passed** at first. Caught once cuts also began at random times within the write |
| Receipts wait for 3 ms of a 20 ms validity | Caught by `TestCachedDirectoriesNeverAnswerStale`, on 14 keys |
| An implicit `mkdir` invalidates no binding of the directory's absence | Caught by the same test, on 6 keys |

Commits between adjacent sites took 7 to 11 ms in a sample from that machine, so an error of a millisecond or two in a 4 ms lease
would go unnoticed here. The simulator and the tests of `internal/binding` check the exact bounds.

No metric shows compression or a sibling's relay. Builds that report them confirmed that `TestDedicatedVotersRelayThroughFaults`
reaches both: six nodes decompressed at least 100 messages, and at least seven voters took a stream from their sibling.

Such a build also showed that `TestBurstAfterLossOfSiteAndNodeAppliesEachWriteOnce` fills both surviving leaders' windows. No leader
dropped a copy of a waiting transaction in it, with or without slow disks, so no scenario on real processes is known to reach that rule.

The first draft of the overload scenario for 1 MiB objects was wrong, and failed three of three runs for lack of rejections. Its 24
clients were a closed loop, which the node delayed, as it may. The load is now open loop.

## What the tests found

| Finding | Found by | Cause |
| --- | --- | --- |
| Acknowledged blocks were lost after `status` reported full redundancy | Random faults, 2 of 3 seeds | A site with damaged disks rebuilt its logs and stores, but counted its blocks as intact until the weekly scrub. A site and a node were wiped next |
| `status --check` failed for as long as we waited | Random faults, 1 of 3 seeds | The only copy of an unacknowledged upload was damaged, and could never be repaired |
| S3 listed a prefix with no object | Deletes under overload: 131 in 3 s | The directory was removed by a second commit, whose failure was only logged |
| One mount starved the others of a lock: 228, 2 and 4 updates in 15 s | The lock scenario | Waiters were not queued |
| 38 elections and 30 evictions without a fault | The preload of the first soak, on 8 vCPUs | Not profiled. On a33d13f, with smaller memory limits, the preload caused none |
| A site that could not receive stalled writes for 2.1 s | One-way cuts | 1.07 s after the fix |
| A returning site stalled writes for 105-125 ms, and a resumed one for up to 530 ms | `workloads/outages.yaml` | The leadership transfer, and probes encoded for a backlog of heartbeats. Now 43-70 ms |

All were fixed by the owners of that code. No run of an unmodified build showed a stale read or a serializability violation.

## Power loss and long runs

| Commit | Run | Result |
| --- | --- | --- |
| a6345a7 | 3 cuts of a site and 3 of all, with clocks 40 days apart | 27,854 acknowledged writes, none lost |
| cae0200 | Partitions of up to 30 s, 10% loss, a silent cut of a site, and a cut of all on disks capped at 300 IOPS | 22,523, none lost |
| 3e6a9aa | As the first | 21,252, none lost |
| 0d6b3d3 | As the first | 21,422, none lost |
| 999a643 | As the first, with two of the mounts 20 and 30 ms from their nodes | **Failed:** the audit timed out near key 7,136 of 19,443. No violation in what was read |
| 999a643 | The same, with all mounts in the site of the test's host | 35,016, none lost |
| dc2847b | 40 minutes at 3,000 operations/s on 8 vCPUs | One eviction, as destaging started |
| a33d13f | 60 minutes of the same | No election or eviction. Commit p99 was 159 ms: 464 seconds were above 100 ms, in bursts about 90 s apart |
| 0ab5836 | 60 minutes of the same, on another machine | No election or eviction. Commit p99 was 84 ms, with 165 such seconds, and warm-read p99 6.6 ms |

The audit that timed out needs 250 files a second from each mount. No validity outlasts a round trip of 30 ms, so that mount
took five round trips for a file, and read 165 files a second with 30 threads. The mount in the host's own site read 2,850. The
test binary, its limits and the faults were the same in the second run, but none of its mounts preferred site 1 or 2. An older
build was not measured at that distance.

We guessed that the bursts came from compaction running on all nodes at once. Spreading it out gave no gain in 8-minute
runs (11 and 8 slow seconds with it, 10 and 2 without), and the cause was found only later (background-work.md).

## Starvation

Two tests had once made almost no commits on a starved machine. Up to 28 busy loops on the cluster's two cores did not reproduce it.
Stopping each node for a random time, with 10 to 90 ms of running in between, did. Commits in 17 s, of about 850 offered, one run each:

| Longest stop | Fixed timeouts (dc2847b) | Timeouts that follow the voters' stalls |
| --- | --- | --- |
| 300 ms | 852, with 5 evictions | 850, with none |
| 600 ms | 396, with 11 | 922 (a backlog included), with none |
| 900 ms | 3, with 10 | 699, with 1 |

## Wrong guesses

- The first run through the mount reported torn values. They were reads in a `.txn` view whose commit then failed, which the
  documentation allows. The reads of a failed view are now discarded.
- `TestDownAndUpLosesNothing` reported every key as lost: the load had read the empty directory under the unmounted volume.
- We expected a partition to leave the empty S3 prefix. The endpoint retried the second commit until the link healed; a rejection was needed.
- The first outage workload had clients in the failing site. Their remote reads made every return look like 1 to 3 s outside the SLO.

## Margins instead of failures

An intermittent failure is too rare to find by repetition, so each wait now logs the share of its timeout that it has used. In a full run on 32 CPUs:

| Wait | Share of its limit | Verdict |
| --- | --- | --- |
| For the executors' checkpoint, the first compaction, or a cut-off watcher's error | 49 to 56% | Fixed timers, which vary little |
| For writes in `TestStarvedClusterKeepsServing` | 55%, and up to 83% in other runs | [A fault of the product](starvation.md#writes-that-waited-for-the-list-of-revocations) |
| Audits | Up to 30%, and 85% beside a second test run | They need processor time. Generating the expected values is 5% of the test process's |
| The slowest file call in `TestDedicatedVotersRelayThroughFaults` | 10%, and over 100% beside a second test run | [The directory's lock](listings-under-the-directory-lock.md), once commits take 300 ms. The scenario now runs alone |

Pauses of 20 to 300 ms of random processes, and reading the harness, found three faults of the tests:

- `TestOneHotObjectSpreadsOverItsSite` failed 4 of 10 runs under pauses. Its client had gained a cache, so each node saw 0 to 7 of the 14,000 reads. Without that cache each sees about 2,000, and 10 of 10 runs passed.
- By reading: `TestCutOffSiteRefusesExplicitly` took a request that its own application had skipped for a wrong answer.
- By reading: a cluster that a test had opened, and not created, lost its ports between `dev down` and `dev up`.

`TestBlocksOfAStorageNodeWithAHungDiskAreRebuilt`, which once failed, passed 15 runs under such pauses. Its failure remains unexplained.
