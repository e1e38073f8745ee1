# An overwrite cut an S3 download after 1 MiB

- **Found by** the operations tester (a model). Script: `s3_get_is_cut_by_overwrite`.
- **Cause.** A lookup omits a layout of over 1,024 extents. A download without read-ahead asked for it only after the client had
  taken the first MiB, when the version had left the history.
- **Fix.** It fetches the layout before its first byte.
- **Test.** `TestDownloadWithoutReadAheadFinishesOnItsVersion`.
