# `mountfs.ReadFile` mixed two commits

- Found by: the mount tester (a model). Script: `mountfs_read_file_mixes_versions`.
- Symptom: the result had parts from before and after an in-place write.
- Cause: the fallback read in several calls, and a descriptor sees in-place writes between them.
- Fix: it reads in one call, which returns one version. If the kernel needs several, the next pass must repeat their result.
- Test: `TestDirectReadOfLargeFileReturnsOneVersion`, `mountfs/read_version_test.go`.
- Cost: a file that needs several calls is read twice.
