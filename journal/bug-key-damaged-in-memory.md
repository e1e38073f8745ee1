# A key damaged in an executor's memory hid an acknowledged write

- **Found by** a model, by reading. A bit changed through `/proc/PID/mem` of a real node then showed it.
- **Symptom.** That node answered "not found" for the key, also after a restart.
- **Cause.** Only the record had a checksum. Lookups missed the entry and used the store, and the checkpoint wrote the record under
  the damaged key. The hashes come from the log's copy of the key, so they stayed equal.
- **Fix.** An entry has a checksum of its key, which reads and checkpoints verify. Modified entries are also indexed by it, so a
  lookup that misses finds the damage. The replica restarts from its disk, as for a damaged record. No format changes.
- **What failed.** Checking only `loadEntry` passed the first test, and the real node still said "not found" for 7 s: `findRecord`
  answers from the key filter.
- **Tests.** `TestKeyDamagedInMemoryIsDetected` and `TestNewKeyDamagedInMemoryIsNotReportedAbsent`.
- **Cost.** One hash of the key for each use, a map slot for each modified entry, and an allocation for keys of 37 to 40 bytes. The time was not measured.

## Listings and Pebble

A listing that did not reach the damaged key omitted it, and could miss other keys, since the index searches by comparing with it. The index's comparison now verifies both keys,
so every decision of a search rests on verified ones. `TestListingDoesNotOmitKeyDamagedInMemory` damages each of 100 keys, before and after it is indexed.

Pebble verifies a block only when it reads it from the disk. A key that was damaged in its cache was denied, and a compaction made that permanent.

| Option | Result |
| --- | --- |
| Mix the key into the stored value's checksum | A new format, and it cannot show that an absent key is absent |
| Verify the neighbours of a miss | Other levels hide them, and an older version of the key in a lower level is no miss |
| No block cache | 34 to 142 µs for a read of 1.5 million keys instead of 14 to 31 µs (two runs each on a busy machine, level 0 empty). Without filters and with 4 KiB blocks, 53 to 84 µs |
| Wrap the key schema | Chosen. Pebble calls it when a data block enters the cache and whenever an iterator enters the block, so it can store and verify a checksum. No format changes |

After a mismatch every read of the store fails, the file system is fenced so that no compaction persists the block, and the replica restarts from its disk. A cached read takes 6.2 to 7.8 µs with the check and 6.8 to 7.0 µs without (four runs each).
The test is `TestKeyDamagedInBlockCacheFailsReadsAndStaysOffTheDisk`.

## The write buffer, indexes, filters and bounds

Pebble has no such call for these. Damage in any of them denied a key, or showed its older version from a lower level. So did a cleared bit in the executor's own key filter.

| Structure | Check | After damage |
| --- | --- | --- |
| Memtable | A write is flushed at once, and the keys of the new tables are read back and compared with a digest of the write. Reads use a snapshot from before the write until then | The write fails, and the store is marked as corrupt and copied from another replica |
| Index blocks | Each read ends by hashing the cached index blocks of the range that it covered, against checksums that were taken from the disk. They are 2 KiB instead of 16 | As for a data block |
| Bounds of tables | Each read, flush and compaction compares all of them with a copy | The same |
| Filters, Pebble's and the executor's | Both are now a `keyfilter.Filter`, whose words have a parity bit | The word matches every key, so the answer is right |

Tables of earlier releases have no filter until they are compacted, and those releases ignore the new one. The index check takes Pebble's cache handle by reflection; every test of the store fails if that field goes.

| Rejected | Why |
| --- | --- |
| A checksum in each key, verified by the comparer | One mechanism for everything, but it rewrites every store, and hashes twice in each comparison |
| A second store with the keys alone | Twice the reads, and two stores to keep atomic |
| Confirm each seek by a step back and forward | It needs an iterator without bounds or filters, which reads every level and any number of tombstones (I10) |
| Confirm only "absent" | An older version is no miss |
| Ingest our own table | Its values would not be separated |

**Cost.** `BenchmarkStoreLookup`, on a busy machine, three runs each: a lookup in 11 tables takes 9.6 to 10.9 µs instead of 10.6 to 11.0, and a written key 1.1 to 1.5 µs instead of 1.1 to 1.2.
The comparison of bounds grows with the number of tables.

**Wrong guess.** That a damaged memtable always yields a damaged table. If the keys are out of order the flush fails, and Pebble repeated it for ever. Now the store fails and is reopened.

**Tests.** `TestKeyDamagedInWriteBufferIsNotReportedAbsent`, `TestKeyDamagedOutOfOrderInWriteBufferFailsWrite`, `TestDamagedIndexFilterOrBoundGivesNoWrongAnswer`, `TestDamagedBoundStaysOutOfCompaction` and `TestFlippedBitExcludesNoAddedKey`.
A crash between a flush and its verification leaves that table unverified, which takes two faults at once. Pointers, lengths and counters have no checksum, in Pebble as in the rest of the program.
