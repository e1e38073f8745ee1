# DeleteBucket left uploads behind, or refused an empty bucket

- **Found by:** the connectors tester (a model).
- **Symptom:** A new bucket listed the old one's multipart uploads. A bucket with over 32,767 empty implicit directories gave
  `BucketNotEmpty`.
- **Cause:** Uploads were aborted one at a time under the request's context, and the directories had to fit one transaction.
- **Fix:** An upload records its bucket's FileID, so it ends with the bucket, through any interface. Its space is freed in
  parallel and independently of the request. Directories are deleted in batches, children first.
- **Tests:** `TestUploadEndsWithItsBucket`, `TestBucketWithManyImplicitDirectoriesIsDeleted`.
- **Scripts:** `s3_delete_bucket_keeps_uploads`, `s3_empty_bucket_cannot_be_deleted`.
- **Cost:** One more lookup in each multipart request.
