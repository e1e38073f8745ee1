# An S3 delete of the last object under a mount's prefix failed every later create

- **Found by** the mount tester (a model). Script: `s3_delete_of_last_object_breaks_prefix_mount`.
- **Symptom.** Once a consumer had emptied `bucket/outbox`, the producer's `close`, creates and `mkdir` on a mount of that prefix gave `ENOENT`.
- **Cause.** S3 prunes an implicit directory with its last key, and the mount took that for the removal of its root.
- **Fix.** The mount requires its root only if S3 does not prune that: it has attributes, as after `mkdir` and in a CSI volume, or it is at the top level.
- **Test.** `TestCreateRestoresOnlyRootThatS3Prunes`.
- **Cost.** A create restores an implicit root below the top level after a real removal or rename too, as in the last release. The store does not record who deleted a marker.
- **Rejected.** Exempting every implicit root. S3 never prunes a bucket, so that would restore removed top-level directories for no benefit.
- **Open.** A root that has had attributes since the mount started stays required (`root_stays_required`, by a tester (a model)). No fix was tried, and
  `TestCreateRestoresPrunedRootThatOnceHadAttributes` is expected to fail. That tester also once saw the restored root bring back a deleted bucket.
