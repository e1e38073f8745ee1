# TryReadMany returned one key's content under another key

- **Found by:** the client tester (a model).
- **Symptom:** A caller that reused its slice of requests got results with the new keys.
- **Cause:** The callback read the caller's slice.
- **Fix:** The call copies the slice.
- **Tests:** `TestTryReadManyDoesNotRetainItsRequests`.
- **Scripts:** `try_read_many_retains_requests`.
- **Cost:** One allocation for each call.
