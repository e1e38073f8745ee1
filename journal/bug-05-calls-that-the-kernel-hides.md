# Reads that the kernel hides (open)

Found by reading the documented limits. Each row has an expected-failure test. [page-cache.md](page-cache.md) has the earlier attempts.

| Wrong answer | Why it remains | Test |
| --- | --- | --- |
| End of file after growth in another site, until the next poll | `copy_file_range` compares with the cached size and sends no request. An inflated size would reach `lseek(SEEK_END)`, and a stopped mount can send no notification | `TestCopyFindsRemoteGrowthWithoutStat` |
| A mapping made after a rewrite shows the version of the last `fstat` | `mmap` sends no request, so the first fault looks the same whether the mapping or the rewrite came first. In the former order the old size needs the old content | `TestMappingAfterRewriteIsFreshWithoutSecondStat` |
| After `F_SETFL` has cleared `O_DIRECT`, a transfer uses a mapping's old pages | Neither call sends a request. A kernel whose `fuse_splice_read` honors direct I/O ends this | `TestTransferOfMappedFileIsFreshAfterDirectFlagIsCleared` |

Why these cannot be fixed, and what a poll now bounds: [mount-kernel-limits.md](mount-kernel-limits.md).
