# A full backup omitted the extended attributes of the root

- **Found by** a model acting as tester. An acknowledged `setxattr` on the root of a mount was absent after a restore, and so were its times.
- **Cause.** The root is stored under the reserved prefix, and the header had only its mode and owner.
- **Fix.** The header of format 3, which no release has written, holds all attributes of the root. A chain takes them from its last backup, and a full restore sets them last. Format 2, which a cluster writes until its upgrade is finalized, still has only the mode and owner: the previous release must restore it, and would put such an entry under any `--to`.
- **Cost.** Up to the size of those attributes in each backup.
- **Test.** `TestChainRestoresAttributesOfRoot`.
