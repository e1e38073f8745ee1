# Three answers on parts differed from the S3 API reference

- **Found by** a model acting as tester. `GetObjectAttributes` had `-N` in a composite checksum, `UploadPart` refused an algorithm name beside the value of another algorithm, and a `partNumber` past the last gave 400.
- **Cause.** Each used the rule of a neighboring operation.
- **Fix.** The checksum has no part count there, the value overrides the name in `UploadPart`, and the status is 416 `InvalidPartNumber`. None was compared with Amazon itself.
- **Cost.** None.
- **Test.** `TestAnswersOnPartsFollowTheAPIReference`.
