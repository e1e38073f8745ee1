# A virtual-hosted upload returned 200 and landed in another bucket

- **Found by** a model acting as tester, and left open by [the first fix](bug-62-upload-taken-for-create-bucket.md).
- **Symptom.** Without `domain`, `PUT /logs/a` to `reports.s3.example.com` stored `a` in the bucket `logs`. An empty upload created a bucket, and reads and deletes reached the wrong object.
- **Cause.** The request has the same bytes as a valid path-style request.
- **Fix.** No answer is right for both, so the endpoint gives an error that names both remedies. It refuses a request whose host is outside `domain` and starts with an existing bucket that the access key covers.
  The first fix rejected this rule, because creating the bucket `s3` would stop `s3.example.com`. `CreateBucket` now refuses that name through that host, a key with a prefix is not affected by other buckets, and `domain` lifts the rule.
- **Cost.** An endpoint whose own host name starts with a bucket's name needs `domain`. For a dotted host name outside `domain`, the read of the access key also looks up one key for each dot, up to 8. IP addresses cost nothing.
- **Limit.** If the host names no existing bucket, the request is taken as path-style.
- **Tests.** `TestHostThatNamesABucketIsNotTakenAsPathStyle`, `TestDomainMayStartWithTheNameOfABucket`.
