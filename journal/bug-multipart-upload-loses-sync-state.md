# A multipart upload lost rclone's metadata

- **Found by:** `TestOutsideClients`, which failed about half the time.
- **Symptom:** A large upload had no `x-amz-meta-mtime` or `md5chksum`. rclone then compared `Last-Modified`, and skipped a change within the same second.
- **Cause:** Commit c364d0a omits that metadata from files without a content record. The object that holds an unfinished upload has none either.
- **Fix:** An upload takes its metadata as it was stored.
- **Test:** `TestMultipartUploadKeepsSyncState`.
