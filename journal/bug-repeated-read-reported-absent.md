# A read that the node repeated could report an existing key as absent

- **Found by:** the client tester (a model), by reading.
- **Symptom:** `Read` with `Pin` gave `ErrNotFound` after its blocks had been collected twice during the read.
- **Cause:** Each attempt claimed its share of the reply again, so the node deferred the request's only read, and the client took
  that result for an absent key.
- **Fix:** A single read is never deferred.
- **Tests:** `TestRepeatedReadOfCollectedBlocksFindsTheKey`.
- **Scripts:** None.
