# Direct calls and shared memory

## Problem

A small read sends the mount about six kernel messages, a put seven and a booking 24, and a message that crosses CPUs costs
45-75 µs. The kernel may cache neither names nor pages, because a paused mount could not revoke them. So the floor is one
message for an operation, and none for a read whose caller checks the lease itself.

## Choices

Only the chosen options were built. The others were rejected on the grounds given.

| Decision | Chosen | Rejected |
| --- | --- | --- |
| Where calls go | A hidden file in every directory. Its node is the directory's with one bit set, so it follows renames and outlives a crash with no state | The root alone, which a bind mount of a subdirectory lacks. A socket, which containers would need passed in |
| Get | `ioctl`; `pwrite` and `pread` for Node | `getxattr`: names of 255 bytes, and Node lacks it too |
| Commit | A `pwrite` that does not extend the file, so commits run in parallel | `ioctl` on the directory: 16 KiB, and nothing tells the mount that the bind mount is read-only. The kernel checks that for a writable `open` |
| At most once | A random ID under an epoch of the mount; outcomes go with their epoch | Sequence numbers, which collide after `fork`. Timestamps, which a clock step would block or revive |
| Passing memory | FUSE passthrough of a sealed memory file, or else its path in `/proc` | A second bind mount, which Docker users and `subPath` would lack. The FUSE page cache, whose faults the server would have to answer itself |
| Scope of a segment | One descriptor, holding only what its user's gets have returned | One per set of credentials: warmer for short processes, but it needs a second implementation of the permission checks |
| Leases | An entry lists a deadline for the file, each directory, each absent file that would hide one, and each source of an inherited mode | One time per entry, which would end every 4 ms |

A get reads the file and then its directories. A directory older than the file was in place when the file was read. A newer
one needs the file read again, or a private directory could be swapped for a public one between the two reads.

A reader's deadline is the lease's renewal time, so one read in 3 ms misses and starts the renewal. An idle mount sends nothing.

## Measurements

Two 8-vCPU AMD EPYC virtual machines, A and B, over `/dev/fuse`, three runs each. They ran during a 900-node test on other
virtual machines and were noisy, B most of all. "Calls" is a build whose `mountfs` attaches no segment.

`go test ./internal/mount -run '^$' -bench 'HotRead$' -count 3`: µs for a hot read of 2 KiB, one thread.

| Machine | Ordinary (`os.ReadFile`) | One call | Segment, with the result's allocation |
| --- | --- | --- | --- |
| A | 222, 197, 196 | 48, 37, 37 | 1.1, 1.3, 1.3 |
| B | 972, 586, 451 | 58, 78, 67 | 2.1, 2.4, 2.2 |

`booking.yaml` with about a fifth of the keys, 9,000 operations/s for 10 s, site 1 killed after 1 s, variants alternating
with new seeds. Nine nodes, three mounts and the generator share the machine. No run had a violation.

| Variant | Cluster CPU, s | Generator CPU, s | Warm read p50, ms | p99, ms | Inside the SLO |
| --- | --- | --- | --- | --- | --- |
| A, ordinary | 45, 46, 40 | 17.3, 17.7, 14.5 | 1.95, 2.31, 1.06 | 565, 692, 105 | 0 of 3 |
| A, calls | 37, 42, 38 | 7.3, 8.2, 7.7 | 0.36, 0.51, 0.39 | 6.3, 5.6, 3.3 | 0 of 3 |
| A, calls and segment | 45, 43, 39 | 6.9, 6.8, 6.2 | 0.29, 0.25, 0.22 | 10.1, 5.6, 1.9 | 1 of 3 |
| B, ordinary | 44, 46, 45 | 16.0, 17.4, 17.9 | 777, 525, 584 | 999, 844, 861 | 0 of 3 |
| B, calls | 48, 47, 46 | 11.1, 10.6, 10.8 | 1.31, 0.88, 0.89 | 200, 19, 57 | 0 of 3 |
| B, calls and segment | 47, 48, 47 | 10.0, 9.5, 10.4 | 0.77, 0.69, 1.15 | 282, 169, 78 | 0 of 3 |

In five of the six ordinary runs the generator could not keep the rate. The calls give most of the gain. At this rate the
segment saved about a tenth of the generator's CPU and, on A, a third of the median. It saved the cluster nothing, and its
p99 was worse on B. Its clear gain is for a program that reads hot files in a loop.

### The target of 120,000 operations/s was missed

All of `booking.yaml` on 32 vCPUs, 3 s of warmup and 10 s of load, site 1 killed after 1 s. Four of six runs passed a time
limit of 40 s, which was too short, and left no report. The other two took 38 s. They are of different commits, so they do
not isolate the segment. Neither had a violation.

| Variant | Carried from 5 s after the fault | Failed | Warm read p50 / p99, ms | Commit p50, ms | Cores: cluster, generator |
| --- | --- | --- | --- | --- | --- |
| Calls, 7d571d4 | 120,048 | 84,154 | 1.84 / 346 | 48 | 18.7, 6.5 |
| Calls and segment, 9aeaac4 | 118,542 | 84,668 | 0.58 / 341 | 132 | 17.9, 5.2 |

Both are void: the generator fell behind by 340-475 ms. Nothing was profiled, so the cause is unknown, as is the highest
rate inside the SLO. The caches were still filling, with 190,000 reads from the durable tier. The next steps are a run of
full length and a trace of the generator.

## Hazards

Each rule was removed in turn, and the test then failed.

| Rule | Test |
| --- | --- |
| The reader checks the deadlines | `TestReaderMissesOnceAPausedMountsLeaseEnds` |
| It loads the slot again last | `TestInvalidationDuringAReadMakesItMiss`, `TestReadsAreWholeWhileTheRingWraps` |
| It adds the measured clock offset | `TestDeadlinesHoldInAnotherTimeNamespace` |
| Slots are cleared before a deadline rises | `TestRenewalClearsSlotsBeforeItExtendsTheirDeadline` |
| A key that the table has evicted is still invalidated | `TestEvictedKeyAndAncestorsStillInvalidate` |
| A lease ID is never reused | `TestNewEpochRevivesNoEntry` |
| An entry depends on its ancestors | `TestSharedFileFollowsEveryChangeOfItsPath` |
| A draft clears its file's entries, and a file with one is not published | `TestSharedFileFollowsLocalDrafts` |
| Only the owner's gets publish, and a `stat` does not | `TestSegmentHoldsOnlyWhatItsUserHasRead` |
| Outcomes are remembered | `TestRepeatedDirectCommitAppliesOnce` |

Not tested: the fences on arm64, suspension, checkpoint and restore, and a swap of directories between the two reads of
one get. The path in `/proc` was checked once, as root, in a build whose passthrough fails.
