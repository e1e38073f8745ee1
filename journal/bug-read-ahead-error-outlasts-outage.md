# A failed read-ahead ended a stream after the outage

- **Found by:** the connector tester (a model).
- **Symptom:** `get` and S3 downloads with a slow consumer failed 12 s after the cluster had recovered.
- **Cause:** A chunk kept the error of its read-ahead until the reader reached it.
- **Fix:** A read that meets the failure of a fetch that it has not started fetches once more.
- **Tests:** `TestFailedReadAheadIsFetchedAgain`.
- **Scripts:** `read_ahead_error_outlasts_outage`.
- **Cost:** During an outage a sequential read can take up to two timeouts to fail. The mount bounds its calls separately.
