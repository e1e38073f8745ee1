# A new mapping was stale beside the mapping of another process

- **Found by** a model acting as tester. Two processes had a file open, and one had mapped it. 8 s after a rewrite, the other's first mapping showed the old content.
- **Cause.** `mmap` sends no request, and shows only as a drop of all pages. With a second process on the inode, the drop could have been an `mmap` from before the rewrite, so the mount kept the old version for ever.
- **Fix.** Each poll after the rewrite records how much of the file each opener has mapped. A fault after a drop belongs to a new mapping if its opener has more by then.
- **What failed.** The first fix took any later drop for an `mmap`. A tester (a model) showed that the kernel's reclaim then changed a private mapping (`TestMappingKeepsContentThroughReclaimBesideReader`).
- **Cost.** The older mappings of that inode move to the new content too, as the manual says, because they share its pages. A poll reads `/proc/PID/maps` while a mapping is outdated.
- **Remains** (`TestRepeatedMappingIsFreshBesideOtherReader`, `TestMappingKeepsContentThroughReclaim`). A mapping that replaces one of the same length between two polls looks like a reclaim. Beside another process the mount takes it for one, and otherwise it takes both for an `mmap`.
- **Test.** `TestNewMappingIsFreshBesideMappingOfOtherProcess`.
