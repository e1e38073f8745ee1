# A value damaged in an executor's memory was served

**Found by** the core tester (a model): `flipped_bit_in_executor_memory`.

**Symptom.** One changed digit was checkpointed, and served after a restart. `status --check` and `fsck` passed.

**Cause.** A record had no checksum between the log and the store's files, and the executors' hashes covered only its key, revision and size.

**Fix.**

- A record, and a leaf of an extent tree, gets a checksum when it is created or loaded. Each read, evaluation and checkpoint verifies it.
- After a mismatch the whole replica restarts from its disk. Rebuilding the executor alone would replay the log entry in memory, with which the record
  shares its bytes, and give the damage a valid checksum.
- Stored records and pages have a checksum of their own, since Pebble's cover neither its memtable nor its block cache.
- The hashes cover that checksum, for records that were written under cluster version 4. Older ones keep their hash, or replicas that were
  upgraded at different checkpoints would differ for ever.
- A node's cache of records treats a mismatch as a miss. It shares records with a local executor, and confirms them by revision alone.

**Tests.** `TestValueDamagedInMemoryIsNotServed`, `TestValueDamagedInMemoryIsNotCheckpointed`, `TestDamagedRecordIsAMiss`, and `integrity_test.go` of the executor.

**Cost.** One XXH3 pass over a record for each use, 16 bytes for each record in memory and 11 in the store. The time was not measured.

**What failed.** Two zero bytes as the mark of a stored checksum: a test's legacy record starts so. The mark is now an overlong varint.

Requests and log entries got [their checksums](request-checksums.md) later. The keys got their checksum [later](bug-key-damaged-in-memory.md).
