# The current AWS CLI could not copy a small object

- **Found by** a model acting as tester. With AWS CLI 2.36.47, `aws s3 cp`, `mv` and `sync` between S3 paths gave 501 below 8 MiB.
- **Cause.** That CLI sends `x-amz-object-annotation-directive: EXCLUDE` in every `CopyObject`. The table of options had no rule for it, and an unknown header is refused.
- **Fix.** No object has an annotation, so `COPY` and `EXCLUDE` are neutral. A test serializes every member of every supported operation with the Go SDK, and fails on a header or parameter that has no rule and is not listed as refused. The AWS CLI of CI is still the old one.
- **Cost.** None.
- **Test.** `TestCopyAcceptsAnnotationDirective`, `TestEveryInputOfTheSDKHasARule`.
