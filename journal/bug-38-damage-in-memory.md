# A value damaged in an executor's memory is served (open)

**Found by** the core tester (a model): `flipped_bit_in_executor_memory`.

**Cause.** An inline value has no checksum between the log and the store, and the executors' hashes cover only its size.

**State.** No fix has been tried. It needs a checksum in each record, verified at every read and checkpoint.
`TestValueDamagedInMemoryIsNotServed` is expected to fail.
