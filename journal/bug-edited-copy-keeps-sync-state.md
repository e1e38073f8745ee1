# rclone skipped an edited copy

- **Found by:** the connector tester (a model).
- **Symptom:** After `cp -a`, an edit and `mv` in a mount, `rclone sync` exited 0 and kept the old bytes.
- **Cause:** `cp -a` copies `user.mtime` and `user.md5chksum` without the content record, and [bug
  63](bug-63-stale-s3-metadata.md) omitted only what a record lists.
- **Fix:** S3 omits the four attributes of rclone, s3cmd and mc from an object without a record. Marking them when the mount
  sets them would not do, since an editor copies them after it has written the new content.
- **Tests:** `TestCopiedSyncStateIsOmitted`.
- **Scripts:** `s3_sync_skips_edited_copy`.
- **Not solved:** Another copied digest, such as `user.sha256`, is shown, because it cannot be told from one that the writer has
  computed.
