# Retries of `CreateBucket` and `UploadPart` applied twice

- **Found by:** the connector tester (a model).
- **Symptom:** After a lost response, boto3's retry recreated a bucket that had been deleted since, or replaced a later upload
  of the same part.
- **Cause:** These operations and `UploadPartCopy` committed without the receipt of [bug 88](bug-88-s3-retry-applies-twice.md).
- **Fix:** They commit one, whose key includes the part number.
- **Tests:** `TestRetryOfCreateBucketKeepsItDeleted`, `TestRetryOfPartKeepsLaterPart`.
- **Scripts:** `s3_retry_without_receipt`.
- **Cost:** One small key for each part, for 15 to 23 minutes.
