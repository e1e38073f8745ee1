# `Last-Modified` fell when a slow rewrite committed

- **Found by:** the connector tester (a model).
- **Symptom:** A conditional GET said 304 for new content.
- **Cause:** The mount committed with the time of the last `write`, so that `fstat` shows the same ctime before and after the
  close. Another site's later change had a later ctime.
- **Fix:** A write buffer whose last change is over a second old, the resolution of `Last-Modified`, commits with the current
  time. Its mtime stays.
- **Tests:** `TestOldRewriteCommitsWithCurrentChangeTime`.
- **Scripts:** `s3_last_modified_predates_commit`.
- **Script's result:** Its close now fails with `ESTALE`, because its rewrite was idle while another site replaced the file (bug 7).
