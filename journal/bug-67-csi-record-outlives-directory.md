# The CSI record applied to any directory of its name

- **Found by:** the connectors tester (a model).
- **Symptom:** After `aws s3 rm --recursive`, `CreateVolume` confirmed a missing volume, and `DeleteVolume` deleted a directory
  that an operator had moved there.
- **Cause:** Both calls tested only that the record existed.
- **Fix:** The record and the directory are created in one commit, so the directory's FileID derives from the record's version, in
  existing records too. Both calls compare it. Each batch of a deletion is conditional on the record and the directory, whose
  marker goes last, which also stops a paused call from deleting a recreated volume.
- **Tests:** `TestRecordAppliesOnlyToItsOwnDirectory`.
- **Scripts:** `csi_record_outlives_directory`.
- **Cost:** A directory whose marker an earlier release replaced, as `cp -r` into the volume did, counts as foreign and is
  retained.
