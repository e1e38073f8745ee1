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

**What remains.** Pebble has no such call for a checkpoint between its write and its flush, for index blocks (one key of each 16 KiB block) and filters, or for the bounds of its files. Damage there still
denies a key on one replica. That is not impossible to fix: it needs a change to Pebble, or reading each checkpoint back and doing without the cache. `TestKeyDamagedInWriteBufferIsNotReportedAbsent` is an expected failure.
