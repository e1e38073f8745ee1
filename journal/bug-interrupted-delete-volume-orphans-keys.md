# An interrupted `DeleteVolume` left keys without their directories

- **Found by** a model that read the code. After a failure between two batches, mounts could not reach the remaining files.
- **Cause.** The batches follow the order of keys, in which a marker precedes its entries.
- **Fix.** A batch keeps the markers above its last key if more keys follow. A later pass deletes them.
- **Test.** `TestInterruptedDeleteVolumeLeavesNoKeyWithoutItsDirectory`.
