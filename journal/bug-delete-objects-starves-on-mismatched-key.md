# A conditional `DeleteObjects` got 409 while one mismatching key was being rewritten

- **Found by:** the clients tester (a model).
- **Symptom:** Of 502 keys with ETags, one no longer matched and had two writers. Five of five calls got 409 and deleted nothing. Commit 7b03bd1 answered 200.
- **Cause:** Every key that is read is a condition of the commit. The keys were read one by one, so the interval in which a write conflicts grew with the request.
- **Fix:** The keys are read 64 per round trip, and after a conflict the next attempt reads the batch with that key last.
- **Tests:** `TestDeleteObjectsReadsKeysInBatches`, `TestDeleteObjectsRereadsConflictingKeyLast`. `TestDeleteObjectsChecksEachKeyAgainstItsOwnObject` guards the batching.
- **Scripts:** `delete_objects_starves_on_mismatched_key`.
- **Cost:** These reads bypass the client's cache. The documented 409 remains possible if keys change in each of 16 attempts, because atomicity needs the conditions.
- **What failed:** With batches alone, 2 of 15 calls still got 409. One read of all keys could hold 16 MiB of metadata per request.
