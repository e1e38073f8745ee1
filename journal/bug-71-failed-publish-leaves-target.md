# A failed publish left its target directory

- **Found by:** the connectors tester (a model).
- **Symptom:** With an unreachable store or a missing volume, an existing empty target stayed.
- **Cause:** That error returned before the cleanup.
- **Fix:** It takes the same cleanup as the other errors.
- **Tests:** `TestPublishOfMissingVolumeRemovesItsTarget`.
- **Scripts:** `csi_failed_publish_leaves_target`.
- **Follow-up:** The connector tester (a model) saw that the cleanup also deleted a regular file at the target's path. It now uses
  `rmdir` (`TestFailedPublishKeepsFileAtItsTarget`).
