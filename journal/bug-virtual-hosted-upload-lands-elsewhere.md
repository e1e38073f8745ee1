# A virtual-hosted upload returned 200 and landed in another bucket

- **Found by** a model acting as tester, and left open by [the first fix](bug-62-upload-taken-for-create-bucket.md).
- **Symptom.** Without `domain`, `PUT /logs/a` to `reports.s3.example.com` stored `a` in the bucket `logs`. An empty upload created a bucket, and reads and deletes reached the wrong object.
- **Cause.** The request has the same bytes as a valid path-style request.
- **Partial fix.** No answer is right for both, so the endpoint gives an error that names both remedies. It refuses a request outside `domain` that names an existing object as a virtual-hosted one.
  Reads, deletes and overwrites of that object no longer reach another.
- **Cost.** A path-style request for `logs/a` at `data.example.com` needs `domain` if `data/logs/a` exists too. For a dotted host name outside `domain`, the read of the access key also looks up one key for each dot, up to 8. IP addresses cost nothing.
- **Open.** A request for a key that the host's bucket lacks, such as the upload of a new one, still reaches the other bucket. So does one for a key without a slash, as a request on a bucket.
  Refusing those [stopped correctly configured endpoints](bug-directory-stops-s3-endpoint.md).
- **Tests.** `TestVirtualHostedRequestForAnExistingObjectIsNotTakenAsPathStyle`, `TestDomainMayStartWithTheNameOfABucket`, and the expected failure `TestVirtualHostedUploadOfANewKeyReachesNoOtherBucket`.
