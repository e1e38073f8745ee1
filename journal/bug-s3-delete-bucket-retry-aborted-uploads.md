# A retried DeleteBucket deleted the uploads of a new bucket

- **Found by** a model acting as tester. The first response was lost, another client created the bucket again and started an upload, and the retry removed that upload.
- **Cause.** The retry answered from its receipt, but selected uploads by the time of its own listing. It could also delete implicit directories of the new bucket, because only the last of its transactions was conditioned on the receipt.
- **Fix.** A retry selects uploads by the version of the receipt, which is that of the deletion. Every transaction of the operation requires that no receipt exists.
- **Cost.** One condition in each earlier transaction.
- **Test.** `TestRetryOfDeleteBucketKeepsUploadsOfNewBucket`, `TestRetryOfDeleteBucketKeepsDirectoriesOfNewBucket`.
