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
- **What remains.** Until a lookup or the checkpoint finds the damage, a listing that does not reach the damaged key omits the write.
  Keys in Pebble's memtable and block cache have no checksum, since adding them to the stored one changes the format.
  `TestListingDoesNotOmitKeyDamagedInMemory` is an expected failure.
