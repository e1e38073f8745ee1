# A bucket disappeared after `CreateBucket`

- **Found by** a model that read the code. The Go client deleted a top-level directory that had keys, `CreateBucket` succeeded, and the client's delete of the last key removed the bucket.
- **Cause.** `CreateBucket` changed nothing if the marker existed, although that was marked as deleted.
- **Fix.** It removes the mark, if the access key may write the marker.
- **Test.** `TestCreatedBucketOutlastsTheLastKeyOfADeletedDirectory`.
