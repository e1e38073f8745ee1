# A virtual-hosted upload returned 200 and stored nothing

- **Found by:** the connectors tester (a model).
- **Symptom:** Without a matching `domain`, `PUT /report.csv` created an empty bucket of that name.
- **Cause:** `CreateBucket` never read its body, and `domain` was compared case-sensitively.
- **Fix:** The body must be a `CreateBucketConfiguration`. Without a body, a header or `x-id` that only an object has is refused.
  Host names are compared without letter case or a final dot.
- **Tests:** `TestUploadIsNeverTakenForCreateBucket`, `TestDomainIgnoresLetterCase`.
- **Scripts:** `s3_put_to_bucket_drops_body`.
- **Not solved:** Without `domain`, a virtual-hosted request whose key starts with the name of an existing bucket, or an empty
  upload without any such header, is the same bytes as a valid path-style request. Refusing host names that start with a bucket's
  name was rejected: creating the bucket `s3` would stop all writes at `s3.example.com`.
