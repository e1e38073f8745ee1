# A virtual-hosted upload returned 200 and stored nothing

- **Found by:** the connectors tester (a model).
- **Symptom:** Without a matching `domain`, `PUT /report.csv` created an empty bucket of that name.
- **Cause:** `CreateBucket` never read its body, and `domain` was compared case-sensitively.
- **Fix:** The body must be a `CreateBucketConfiguration`. Without a body, a header or `x-id` that only an object has is refused.
  Host names are compared without letter case or a final dot.
- **Tests:** `TestUploadIsNeverTakenForCreateBucket`, `TestDomainIgnoresLetterCase`.
- **Scripts:** `s3_put_to_bucket_drops_body`.
- **Later:** [A key that starts with the name of a bucket](bug-virtual-hosted-upload-lands-elsewhere.md) is refused too, if its object exists.
