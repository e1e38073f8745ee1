# rclone sync kept old bytes after cp -a and an edit

- **Found by** a model acting as tester. After `cp -a A B` on two objects of rclone and an edit of B, S3 showed the `mtime` of A for good, and `rclone sync` skipped the file.
- **Cause.** A file with an S3 record omitted only the values that its own upload had stored.
- **Fix.** The state of sync tools is shown only if the S3 request that stored the current bytes stored it. Other digests that a mount sets, such as `user.sha256`, still outlast a later write: that needs the executor to record for each attribute whether the content has changed since, which was not built.
- **Cost.** A mount cannot set `x-amz-meta-mtime`, `md5chksum`, `s3cmd-attrs` or `mc-attrs`.
- **Test.** `TestSyncStateThatWasCopiedOverAnObjectIsOmitted`. `TestDigestOfAnotherInterfaceEndsWithItsContent` is expected to fail.
