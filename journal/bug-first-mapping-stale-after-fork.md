# A first mapping was stale in a forked child, or after the opening thread had exited

- **Found by** a model acting as tester. One process had mapped a file, and another had it open. 6 s after a rewrite, the first mapping of a child of the second showed the old content.
- **Cause.** The mount tells an `mmap` from a reclaim by [the growth of the opener's mappings](bug-new-mapping-stale-beside-older-mapping.md), and measured the opening thread only.
- **Fix.** If the descriptor had had no page fault when a poll found the rewrite, the mount measures the faulting thread. Doing so for every descriptor would take a reclaim in a child with an older mapping for an `mmap`.
- **Cost.** A reclaim can move the inode's mappings to the new content if a child has an older mapping that has only read pages which another descriptor's faults had loaded.
- **Tests.** `TestFirstMappingIsFreshInOtherThreadThanOpener`, `TestMappingOfChildKeepsContentThroughReclaim`.
- **Remains.** A further mapping by such a child stays stale (`TestSecondMappingOfChildIsFresh`). It needs a record of the mappings of every process that shares the descriptor.
