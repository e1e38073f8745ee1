# A create in a mount's root revives a deleted volume (open)

- **Found by** the operations tester (a model). Script: `csi_write_recreates_deleted_volume`.
- **Symptom.** A process that outlived `NodeUnpublishVolume` and `DeleteVolume` closed a new file. The directory returned, and `CreateVolume` gave `AlreadyExists` until it was removed.
- **Cause.** A mount's root stands for its prefix, which need not exist, so a create there has no condition on its parent.
- **Not fixed.** The root would need an identity once it exists, also across a crash of the worker. No fix was built.
- **Test.** `TestCreateInDeletedRootFails` is expected to fail.
