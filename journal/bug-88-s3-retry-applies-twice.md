# An S3 SDK's retry applied twice

- **Found by:** the review of the documented limits (a model).
- **Symptom:** After a lost response, the retry overwrote a later write, or got 412 from its own first attempt.
- **Cause:** Each attempt was a transaction of its own.
- **Fix:** SDKs repeat `amz-sdk-invocation-id`. A write with that header creates a receipt in its commit, on the condition that
  none exists. Another attempt, at any endpoint, answers from the receipt. It covers put, copy, both deletes, `DeleteBucket`, and
  the start, completion and abort of an upload. An attribute on the object would not survive the later write.
- **Tests:** `TestRetryAppliesOnceAndRepeatsItsResponse`, `TestReceiptsExpire`.
- **Scripts:** None.
- **Cost:** A second key in each such commit, kept for at least 15 minutes.
- **Not solved:** A request without the header has no identity. While disks are full, a delete has no receipt.
- **Without the header,** a retry cannot be told from a second write of the same bytes, which must apply. Amazon S3 applies it twice
  too. `TestRetryWithoutInvocationIDKeepsLaterWrite` is an expected failure.

## Which clients send the header

A loopback server dropped the first response to a PUT, and recorded the retry.

| Client | Invocation ID | Signature of the retry |
| --- | --- | --- |
| boto3 1.26.27 | Repeated | Another, and the same as that of the next, separate call |
| AWS CLI 1.45.11 | Repeated | The same |
| AWS CLI 2.9.19 (Debian) | None | The same |
| rclone 1.60.1 | None | The same |
| s3cmd 2.3.0 | None | Another |

The signature was the last candidate for an identity. It changes with the second, so it both misses retries and merges separate writes. Merging
would lose an acknowledged write, as in a put, a delete and the same put within a second. No fix is left to try.
