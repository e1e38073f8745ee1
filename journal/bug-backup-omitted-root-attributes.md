# A full backup omitted the extended attributes of the root

- **Found by** a model acting as tester. An acknowledged `setxattr` on the root of a mount was absent after a restore, and so were its times.
- **Cause.** The root is stored under the reserved prefix, and the header had only its mode and owner.
- **Fix.** The header of format 3, which no release has written, holds all attributes of the root. A chain takes them from its last backup, and a full restore sets them last.
- **Before finalization** a backup has format 2, which df01aae must restore. The root's two times go into the counts of its header, which were always zero and which no release reads.
  Extended attributes fit nowhere: df01aae would put an entry for the root under any `--to`, and refuses other bytes. Such a root gets the header of format 3, which df01aae refuses with an error.
  Failing the backup instead was rejected, because the binary that writes it can also restore it into a cluster of df01aae.
- **Cost.** Up to the size of those attributes in each backup.
- **Tests.** `TestChainRestoresAttributesOfRoot` and `TestPreviousFormatHasAttributesOfRoot`.
