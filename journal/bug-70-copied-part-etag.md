# A multipart copy's ETag looked like an MD5 and was none

- **Found by:** the connectors tester (a model).
- **Symptom:** The ETag of `boto3.copy` differed from the `MD5-N` of its content.
- **Cause:** `UploadPartCopy` hashed the source's ETag and the range.
- **Fix:** It reads the range and computes the MD5. Completion also refuses a part checksum of an algorithm that the part does not
  have, which it used to ignore.
- **Tests:** `TestCopiedPartHasTheDigestsOfItsBytes`.
- **Scripts:** `s3_copied_part_etag_is_no_md5`.
- **Cost:** A multipart copy reads its source once. It still stores no bytes.
