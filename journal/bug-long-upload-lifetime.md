# A large upload_lifetime aborted every multipart upload

- **Found by:** the connectors tester (a model), by reading.
- **Symptom:** A lifetime of centuries expired new uploads.
- **Cause:** Adding it to a log timestamp overflowed.
- **Fix:** The idle time is compared with the lifetime as a duration.
- **Tests:** `TestLongLifetimeKeepsUploads`.
- **Scripts:** None.
