# The CSI driver remounted a deleted volume

- **Found by** a model acting as tester. After `DeleteVolume` and the death of the mount processes, the driver mounted the volume again, and a write created its directory without a record.
- **Cause.** Only the first publication checked that the directory exists. A new mount creates a prefix that it has never seen.
- **Fix.** A repair checks it too, and every start of a mount checks again before the mount is bound to its target. The target of a deleted volume stays disconnected.
- **Cost.** One more lookup for each publication. A volume whose implicit directory S3 has pruned is repaired only once it exists again.
- **Test.** `TestDeletedVolumeIsNotRemounted`.
