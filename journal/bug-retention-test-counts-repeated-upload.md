# A test of mapped versions counted a repeated upload

- **Found by** a model, in a run of the mount's tests on a busy machine. `TestMappingRetainsTheBlocksOfItsVersion` timed out in 8 of 36 runs.
- **Cause.** The test expected the mount to retain every block of the storage. In each failing run a put had stored its block more than once, and no version refers to the surplus.
- **Fix.** The test takes the blocks from the records of the two versions, and expects each to be retained.
