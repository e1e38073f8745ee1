# Locks on a directory, or under different credential prefixes, do not exclude (open)

- Found by: the mount tester (a model). Scripts: `directory_flock_is_local`, `locks_not_shared_across_prefixes`.
- Symptom: two mounts hold one exclusive lock, and updates are lost without an error.
- Causes: the kernel's `fuse_dir_operations` has no `flock`, so that call never reaches the mount. The key of a lock
  table contains the credential's prefix (`getInternalKey`).
- Fix: none was attempted.
- Expected failures: `TestDirectoryFlockIsClusterWide`, `TestLocksExcludeAcrossCredentialPrefixes`.
