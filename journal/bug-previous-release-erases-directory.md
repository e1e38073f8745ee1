# A released binary erased an upgraded cluster

- **Found by:** the storage tester (a model): `previous_binary_erases_upgraded_cluster`.
- **Symptom:** After a package rollback to 2ecec51, all voters discarded their logs and founded a second cluster.
- **Cause:** That release does not know the file of the cluster version, and takes a log record with a new field for damage.
- **Fix:** Before it opens anything else, a node creates `identity-upgraded-to-protocol-4`. Every earlier release refuses a
  directory with such a name as an unknown format, on storage nodes too. Later releases have the cluster version.
- **Test:** `TestEarlierReleasesRefuseTheDataDirectoryOfEveryNode`.
- **Cost:** One start of this release rules out going back, even if it converted nothing.
