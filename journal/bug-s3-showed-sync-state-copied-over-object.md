# rclone sync kept old bytes after cp -a and an edit

- **Found by** a model acting as tester. After `cp -a A B` on two objects of rclone and an edit of B, S3 showed the `mtime` of A for good, and `rclone sync` skipped the file.
- **Cause.** A file with an S3 record omitted only the values that its own upload had stored.
- **Fix.** The state of sync tools is shown only if the S3 request that stored the current bytes stored it. Other digests that a mount sets, such as `user.sha256`, still outlast a later write: that needs the executor to record for each attribute whether the content has changed since, which was not built.
- **Cost.** A mount cannot set `x-amz-meta-mtime`, `md5chksum`, `s3cmd-attrs` or `mc-attrs`.
- **Test.** `TestSyncStateThatWasCopiedOverAnObjectIsOmitted`. `TestDigestOfAnotherInterfaceEndsWithItsContent` is expected to fail.

## Why other digests stay open

S3 must learn whether an attribute was set before or after the last change of the content. These designs were examined, and none was built.

| Design | Why not |
| --- | --- |
| Compare the record's versions | A write that also sets the digest, which must show, leaves the same record as a write after it |
| The setter stores the content's version beside the attribute | A write and `fsetxattr` before one close share a commit, whose version the setter cannot know |
| The setter sets `tierstore.unmodified` again, with a list of the valid attributes | Each `setxattr` would need a read and a condition. An earlier endpoint takes any such mark as S3's, and would show a stale `Content-Encoding` |
| Omit every digest that S3 has not stored | A digest that a writer has just computed would be missing, which `TestDescriptionsChangeWithTheContent` forbids |
| The endpoint verifies the digest | A `HEAD` would read the whole file after each write, and a name such as `hash` has no known algorithm |
| The executor records the version at which each attribute was set | This is right, and is a new execution rule. It needs protocol version 7 |
