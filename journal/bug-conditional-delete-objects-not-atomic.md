# `DeleteObjects` with conditions saw half of a transaction

- **Found by:** the history tester (a model). Script: `s3_conditional_delete_objects_not_atomic`.
- **Symptom:** Of two keys that one commit created, it deleted the second and reported `NoSuchKey` for the first.
- **Cause:** The keys are read one by one, and the commit validated only those that it deleted.
- **Fix:** Every key that was read is a condition, also if nothing is deleted.
- **Test:** `TestDeleteObjectsValidatesTheKeysThatItKeeps`.
- **Cost:** A batch gets 409 if a key whose condition fails keeps changing for 16 attempts.
