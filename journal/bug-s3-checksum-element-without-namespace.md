# The checksum element of a response was outside the S3 namespace

- **Found by** a model acting as tester. A parser that searches in the S3 namespace did not find the checksum of `CompleteMultipartUpload`.
- **Cause.** `encoding/xml` writes `xmlns=""` on a child of the root whose `XMLName` has no namespace.
- **Fix.** The element names the S3 namespace.
- **Cost.** About 50 bytes for each checksum in a response.
- **Test.** `TestChecksumElementIsInTheS3Namespace`.
