# An S3 copy missed a source with a space, or copied another object

- **Found by** a model acting as tester, whose copy with s5cmd failed. A second model found this cause in s5cmd's source, and sent the same encoding without s5cmd.
- **Symptom.** With `x-amz-copy-source: bucket/a+b` for the key `a b`, the copy got `NoSuchKey`, or copied `a+b` if that existed.
- **Cause.** The endpoint decoded the header as a path. Amazon takes `+` for a space, as [a fix of its own example](https://github.com/awsdocs/aws-doc-sdk-examples/pull/4781) reports.
- **Fix.** It decodes the header as a query value.
- **Cost.** A client that leaves a plus sign unescaped must send `%2B`, as it must at Amazon. Trying both keys was rejected, because a missing source would then copy the other object.
- **Test.** `TestPlusSignInCopySourceIsASpace`.
