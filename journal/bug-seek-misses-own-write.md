# SEEK_END missed the writer's own write

- **Found by** the mount tester (a model). Script: `seek_end_misses_own_write`.
- **Symptom.** Beside two local processes that polled the size, 12 of 20,000 synced records were overwritten. PostgreSQL reported "unexpected data beyond EOF".
- **Cause.** A stat that overlapped a write recorded its older size for the node. The kernel ignored that reply, but accepted the same size from the next lookup.
- **Fix.** Such a stat records nothing. A lookup or stat that has read an older version than a local writer's commit cannot lower the size either; that case was found by reading.
- **Test.** `TestSeekFindsOwnWritesBesideStats` had 14 to 32 wrong seeks without the fix. With the pollers as threads of the test process it showed nothing.
- **Cost.** Two more acquisitions of the node table's mutex per stat or write; not measured.
