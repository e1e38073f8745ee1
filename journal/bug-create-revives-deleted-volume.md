# A create in a mount's root revived a deleted volume

- **Found by** the operations tester (a model). Script: `csi_write_recreates_deleted_volume`.
- **Symptom.** A process that outlived `NodeUnpublishVolume` and `DeleteVolume` closed a new file. The directory returned, and `CreateVolume` gave `AlreadyExists` until it was removed.
- **Cause.** A mount's root stands for its prefix, which need not exist, so a create there had no condition on its parent.
- **Fix.** Once the mount has seen the directory, changes of its entries require it. A restarted worker knows whether it existed at the
  mount's start, which a CSI volume always does, and otherwise looks it up (`upgraded_mount_recreates_deleted_volume`).
- **Tests.** `TestCreateInDeletedRootFails`, `TestCreateInDeletedRootFailsAfterWorkerCrash`.
- **Cost.** One more condition in each commit to an entry of the root. After `rm -r` of its prefix a running mount cannot create files.
