# Expiry

## Problem

A 15-minute seat hold needed a sweeper that read every hold. An object should go within a second of its deadline, never before it, and
never after an acknowledged extension. A million at once must not hurt other traffic, and a cluster without TTLs must not pay.

## What an expiry is

| Option | Objection |
| --- | --- |
| The object is absent from its deadline on, and is deleted later | Every read, listing, prefix condition and cache lease needs a rule for a write that is in no log |
| Each executor deletes when the log passes a deadline | One entry could have a million deletes (I10). It also trusts log time, which can run ahead |
| **One node for each partition submits ordinary deletes** | Chosen. Watches, snapshots, open files and leases needed no change |

A delete names the start of the TTL that it ends, and does nothing if the key has another. With conditions, one renewed key would fail the other 63 of its
transaction, and a condition on the version would freeze the file for its open descriptors, which an unconditional delete does not.

The expiry is a field of `Info`, which no copy takes, and a mutation changes it through a field of `Attributes`. The mount's write buffers, views, write-behind
and handover already merge and carry attributes, so they needed about 30 lines. A move carries the deadline from the client. The node could supply it, as it
does the history of the content, but not for an empty object, and it would bring back a TTL that the same transaction had cleared.

## Never early

Log time was the obvious clock, and is not enough:

- Asymmetric delays make it run up to 1% fast (bug-log-time-runs-fast.md), which is 9 s of a hold.
- After a restart of all voters it continues from the last batch, and jumps when a node returns whose clock has kept running. A hold that was
  committed before the jump would lose the length of the outage.

| Option | Objection |
| --- | --- |
| Add 1% to every TTL | 9 s late for every hold, and no help against a jump |
| Require the wall clock too | Skew between nodes makes every delete late, and one leader with a wrong year makes a hold permanent |
| Log corrections of an expiry clock as policies | The deleter still needs its own guard until the correction commits |
| **The deleter remembers when its log clock passed each position, on its monotonic clock** | Chosen. It keeps a sample only when the offset has grown by 20 ms |

A process has not observed a start if it has restarted, been paused or lost its lease since.

| Option for such a start | Objection |
| --- | --- |
| Log time and the wall clock, which was built first | Early if both are ahead |
| Wait for a whole TTL | A 30-day TTL would never end on nodes that restart every week. It remains as the fallback |
| Discount the unobserved time by 1% | It still misses a jump |
| Keep the samples in a local file | A new or wiped node has none, and a node's downtime is lost although others were measuring |
| **The deleters share lower bounds for the ages of past commits, in one object** | Chosen. One write every 10 s while anything can expire, and otherwise every hour |

An entry says that the commits through a version were at least so old when the object was written. That stays true whatever log time does, so tables merge by union,
and a lost write costs only precision. Entries are thinned to 1/64 of their age: 90 days of hourly writes leave fewer than 600. The price is that an outage of all nodes never counts.

The 200 ms margin covers a leader whose log clock trails the deleter's. It is most of the normal delay.

An idle log has no batches, so a restart of the whole cluster would set log time back by the idle time. While anything can expire, a barrier is appended every 10 s.

## The index

The store has one entry for each deadline, written with the checkpoint. A split filters the entries by key, like records. Memory holds only the changes since
the checkpoint, as a slice in log order: a pass filters it once, which needs no tree on the executor's path. The deleter remembers the next deadline, and
the executor reports the lowest that it has added, so an idle tick reads nothing and no pass walks over the tombstones of an earlier one.

With no TTL in use, the new code has 0.3% of the profile of `BenchmarkApplyMix`, and allocates nothing. Five runs each on 10 CPUs of a busy machine gave 10.6 to 14.0 µs of
CPU for an operation with it, and 11.3 to 16.5 µs without. An earlier five pairs, always in the same order and with different iteration counts, had suggested a cost of 10%.

## Lifecycle rules

A rule applies to existing objects and can be removed, so entries in the index would have to be written and deleted for a whole bucket. Instead one node lists
the rules' prefixes, and computes from the listing when the next object can be due. Each delete is conditioned on the version of the rules and on the identity of
the bucket, so neither a removed rule nor a new bucket of the same name loses anything. The rules are an attribute of the policy's record, because a tagged field holds only 4 KiB.

## Measurements

Nine nodes and three mounts on one machine with 32 vCPUs, with round trips of 20, 30 and 40 ms.

`expirybench`, three runs of 30 calls, medians in ms:

| | Without a TTL | With one |
| --- | --- | --- |
| Put, Go client | 44.1 to 44.3 | 43.7 to 44.4 |
| `SetTTL`, `ClearTTL` | | 43.9 to 44.5 |
| Rewrite on the mount, with `fsetxattr` | 44.7 to 48.0 | 47.0 to 48.3 |
| `setxattr`, `removexattr` | | 44.6 to 47.5 |
| `getxattr` | | 1.3 to 1.7 |
| From the deadline to the event in another site | | 249 to 276; all within 203 to 312 |

With site 0 killed after the put, a TTL of 4 s ended after 4.6 s. Across a restart of all nodes that took 1.7 s, one of 25 s ended after 25.9 s.

`booking.yaml` without faults, at 10,000 operations/s through the mount, from the common deadline of a million keys. A watcher receives all the deletes.

| Deletes/s for each of 3 partitions | Last delete after | Warm read p99, ms | Commit p99, ms | SLO |
| --- | --- | --- | --- | --- |
| None: the keys do not expire (one run of 15 s) | | 2.4 | 71 | Met |
| 5,000, in transactions of 128 | 64 s | 5.3, 4.9, 4.8 | 72, 66, 58 | Missed once; the host took 18 CPU-seconds in that run |

That left no slack, so the pace is now 2,500 a second in transactions of 64. It has not been run beside `booking.yaml`.
On a busy machine, whose slower commits halved that pace, 150,000 keys took 39 s. A million would take 100 to 160 s (an extrapolation).
A profile of the nodes shows no part of expiry itself, but what any delete costs six replicas: Pebble's compactions, the log and the table of records.
The slower pace would double the wait of an ordinary hold behind such a backlog, so each tick also deletes one batch from the last second of deadlines.

## The sweepers

There were six. TTLs cannot replace them, because the previous release's clients write the same objects, and so does a cluster that is not finalized. The nodes' sweeper
now has one table of lifetimes, and took over those for S3's receipts, for the mounts' abandoned objects and for move records. Two others remain, because age alone does not decide them: a mount
frees an unlinked file after its own 15 s of grace, and an S3 upload ends with all of its parts.

## Wrong guesses

- A client of an older node encodes no tagged fields, so the first version dropped a TTL silently before finalization. The client now checks the cluster version.
- `fsetxattr` was expected to join the creation of any new file. `O_EXCL` commits at the `open`, so an exclusive hold with a TTL needs a transaction.
- A rewrite through the mount followed its file into the area of removed files, as after any delete. If the old TTL had ended first, `fsetxattr`, `fsync` and `close` all succeeded, and the file was gone.
- The pace first rose with the delay of the oldest deadline. After an hour's outage that would have started at the highest rate. It now rises with the duration of the pass.
- A rewrite cleared a TTL that another process had set between its `open` and its `close`, although it keeps every other later attribute. That hold never expired.
  The commit now repeats such a TTL with its start, under a condition on the version, so that one which was cleared meanwhile does not return.
