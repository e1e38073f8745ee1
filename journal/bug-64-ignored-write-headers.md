# S3 writes ignored conditions and Content-Range

- **Found by:** the connectors tester (a model).
- **Symptom:** A PUT or DELETE with a failing `If-Unmodified-Since` applied, and a PUT with `Content-Range` replaced the whole
  object.
- **Cause:** Only `x-amz-*` headers were checked for unsupported features.
- **Fix:** A table lists the conditions, ranges and copy options that each write obeys, and any other gives 501. An empty
  condition, a body on a copy, `partNumber` outside `UploadPart`, another expected bucket owner and undeclared `aws-chunked`
  framing are refused too.
- **Tests:** `TestWriteRefusesOptionsThatItWouldIgnore`.
- **Scripts:** `s3_write_ignores_conditions`.
