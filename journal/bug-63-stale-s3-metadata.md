# S3 described new content with old metadata

- **Found by:** the connectors tester (a model).
- **Symptom:** rclone and `aws s3 sync` kept old content after a write or rename in the mount, and a conditional GET said 304.
- **Cause:** Writes keep extended attributes, among them rclone's `mtime` and `md5chksum`. `Last-Modified` was the file's
  modification time, which a rename carries over.
- **Fix:** `Last-Modified` is the change time. The content record (format 2) has a hash of each attribute that describes the
  bytes: `Content-Encoding`, and names for a digest, size or modification time. The executor removes the attribute
  `tierstore.unmodified` when content changes, and S3 then omits those that still have their old value. Comparing modification
  times alone would miss a write followed by `utimes`; records of format 1 have only that test. Omitting all metadata would break
  `x-amz-meta-N` = `user.N`.
- **Tests:** `TestOutsideClients` (rclone and the AWS CLI), `TestDescriptionsChangeWithTheContent`, `TestContentRecordOfFormat1`.
- **Scripts:** `s3_sync_skips_file_changed_in_mount`, `s3_last_modified_goes_backward`.
- **Cost:** `chmod` and restore advance `Last-Modified`, so a sync may copy the object again.
- **Not solved:** `Last-Modified` has whole seconds and comes from the writer's clock. s3cmd compares only sizes when an object
  has no MD5.
