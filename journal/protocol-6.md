# Protocol version 6

Three sessions of work on top of df01aae changed protocol 5 in place, because 5 had not been released when they began.
Once df01aae was a release, two binaries called themselves 5. A model read `git diff df01aae f307ec0` for every difference that
another process or a later start can see. This page lists them, with the gate that each has now.

Without the gates neither binary could decode the other's `HelloReply` or replica packets, and neither mount could take over from the other.
Two differences were silent: the `WriteTime` rule and the carried verdicts.

The binary supports versions 4 to 6, so the data of every release opens, and a cluster of version 4 is finalized straight to 6.
That costs a third encoding of each frame that is queued during a handshake.

## Messages

Each addition follows all that version 5 has, under `Includes(protocol.V6)`. `TestVersion5KeepsReleasedEncoding` compares
each message with the bytes that df01aae's code wrote.

| Message | Added |
| --- | --- |
| `clientwire.HelloReply` | `Weight`, `IsVoter`, `Suspects`, `RemoteLookupTime` |
| `clientwire.RetentionReply` | All of it. The reply was empty |
| `object.UsageReply` | `RetainedCount`, `RetainedBytes` |
| `router.heartbeatResponse` | `Suspects` |
| `router.listRequest`, `executor.PartialPage` | `ResumeKey` |
| `replica.message` | In a packet: `AbsenceEnds`, `ShortRequest`, `ShortGrant`, `IsUrgent`, `Verdicts`, and `Suspicions` and `Bypasses` of each status. In a probe: `IsSmall` |
| `blockstore.Size` | `NeedsCollection` |
| `maintenance.delivery` | `temperatures`. They had been interleaved with version 5's `end`, and now follow all of those |

The JSON of the status and of the collector's steps has new fields, which df01aae ignores. None changes what it must do, and `stepReply.UsedBytes` is used from version 6.

## Methods and behaviour between nodes

These start at cluster version 6.

| What | Why df01aae cannot take part |
| --- | --- |
| `MethodMetadataReadEvents`, `MethodClientReadEvents`, `MethodClientPolicies`, `MethodClientPin` | It lacks them. `Scan` and `backup` use scan sessions until then |
| `methodProbeLink` and relayed connections | It does not relay |
| Short leases, suspicions, bypasses, succession, black hole probes and absence ends | It grants no short lease, so a voter that needed one could not read |
| Verdicts carried in the tree's packets | It would not get them. The only condition was three executors in a site, which version 5 has too |
| The planner keeps a lagging gated member for 10 s | That member must refuse commits itself. This had no gate |
| The planner counts a starved executor as working | It does not, and the decision would change with the leader |
| The command `DescribeNode`, and `Rack`, `Weight` and `StorageEpoch` in the cluster map | It would place blocks without them, and drop them as the leader |
| `stepEncode` and the shards of stripes | It would take a shard for a block that lacks two copies |
| Rotation of the secret | It would take the PEM file for one secret |

Deferred rounds, pacing, pack groups and timed pings have no gate. They use version 5's messages, and only change when or to whom those are sent.

## Stored fields and execution rules

| What | At cluster version 5 |
| --- | --- |
| The mutation tags `tagRestore` and `tagExpired`, and the attribute tags `tagPolicy` and `tagExpiryChange` | Nodes refuse them. So no record has `tagRetainedEnd`, `tagOriginalVersion` or `tagExpiry`, and their rules never run |
| Retained keys, which are in the slot of their object | Nodes refuse them |
| Up to 100,000 operations in a transaction | The limit is 32,768 |
| The event log | Executors record nothing |
| `tagCommitAdvance`, which keeps a writer's fast clock out of the commit time | Executors do not set it |
| A `Delete` and a `Put` of one key in a transaction obey its read reservation | They end it |
| `tagUnconditional` and `tagIndependentWrite` hold a clock beside the age | Executors ignore a value of over 10 bytes, and the client sends only the age |

The last row was a divergence: df01aae's executors ignored the longer value and the later ones stored it, so the replicas of a
partition had different records. `TestVersion5RecordsOnlyWriteTimeWithoutClock` and `TestWriteTimeHasClockFromVersion6` cover it, and
the upgrade tests use this rule to show that all replicas switch at one timestamp.

S3's tags and validators (`s3.tags`, `s3.validators`) need version 6. `s3.cors` is an ordinary extended attribute. A CSI volume's record ends with its
source only if it is a clone, which needs version 6. Nodes now delete the abandoned unlinked files, lock sessions and S3 receipts
that mounts and endpoints deleted; the keys and lifetimes are the same.

## Files

| File | Difference | Gate |
| --- | --- | --- |
| Log | Frames are the same. Zeros may follow the last, and there is an empty file `sequence` | None: df01aae ignores both |
| Executor store | The key `e`, and another filter policy in new tables | None: df01aae keeps the key, which a later start finds outdated, and reads those tables without a filter |
| Executor store | The keys `l`, `o`, `q`, `w` and `y`, for policies, shared pages, events and deadlines | They stay absent without the tags and events above |
| Executor store | The marker `damaged`, after a flush with other keys than were written | None. The store is rebuilt; df01aae would ignore the marker until then |
| Blocks | `block_directories`, with `disks.json` and the disks' identities | A node refuses to start with it before version 6 |
| Blocks | The generation in a name ends at 255 instead of 65,535 | None. It counts the names of one block that could not be replaced |
| `audit/` | New | None: df01aae ignores it |
| Backup | Format 3, whose header has the attributes of the root | Format 2 is written before version 6, unless the root has extended attributes |

## The mount

Direct calls keep format 1. The request kinds 5 and 6, the records from kind 8 on and the report are new, and df01aae answers them with `EINVAL`.
Shared memory is unchanged. So are lock tables, sessions and queues. The crash journal and records changed, but belong to one worker's executable.

The handover state has format 3, and formats 1 and 2 are read and written as released.

| Part | Format 3 | In format 2 |
| --- | --- | --- |
| Node table | Adds `fileNodeSalt` | The new worker keeps its own salt, and journals the inherited nodes |
| View | Has two modes, and no counts of `stat` | The default mode continues as strict. A `statVersion` is written with a count of 1 |
| Write buffer | Adds the size that its commit requires | It requires none |
| Lost descriptor | Adds the ranges of its locks | It has none |
| Read pass | Adds `lastStart`, `callStart`, `displacement`, `hidden.firstOffset` and `isUnused` | They are read as zero. Unused shared pages are written as ambiguous, which gives `ESTALE` instead of a replaced version |

The supervisor passes one more descriptor, only with `--acknowledge fsync`.

## Tests

- `internal/test/compatibility` has two data sets and backups that df01aae wrote: one after `cluster finalize` and one at cluster version 4. Each was killed with entries that no checkpoint has.
- `TestHandoverToAndFromPreviousReleaseKeepsState` passes views, a mapping, a transfer and an uncommitted file between df01aae's binary and this one.
- The two `FromPreviousRelease` tests of `internal/test/faulttest` start from df01aae.
