# A new mapping was stale beside the mapping of another process

- **Found by** a model acting as tester. Two processes had a file open, and one had mapped it. 8 s after a rewrite, the other's first mapping showed the old content.
- **Cause.** `mmap` sends no request, and shows only as a drop of all pages. With a second process on the inode, the drop could have been an `mmap` from before the rewrite, so the mount kept the old version for ever.
- **Fix.** The poll that finds the rewrite records which descriptors have no mapping, and whether the pages are still there. A fault of such a descriptor, or after a later drop, belongs to a new mapping.
- **Cost.** The older mappings of that inode move to the new content too, as the manual says, because they share its pages. As with one process, the kernel's reclaim of all of the last eight
  faulted pages looks like an `mmap` to a caller that still has a descriptor.
- **Test.** `TestNewMappingIsFreshBesideMappingOfOtherProcess`.
