# The previous release erased an upgraded cluster

**Found by** the storage tester (a model): `previous_binary_erases_upgraded_cluster`.

**Symptom.** After an upgrade, 2ecec51 was started again. All nine voters discarded their logs and founded a second cluster.

**Cause.** The fix of bug 35 added a field to the log's frames and left their version at 2. 2ecec51 took the trailing bytes for damage.

**Fix.** Frames have version 3, which 2ecec51 refuses with a plain error before it opens a store.

**Test.** `TestFramesWithNewFieldsHaveNewVersion`.
