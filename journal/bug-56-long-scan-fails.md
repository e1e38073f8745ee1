# A slow scan expired, and any scan failed with another node

- **Found by:** the operations tester and the client tester (models).
- **Scripts:** `long_backup_fails`, `scan_slow_visitor`, `backup_fails_with_other_node`.
- **Symptom:** A backup failed once the objects of one page took two minutes to copy, or when a node other than its own restarted.
- **Cause:** A snapshot lived in one session per partition on one executor, which only a request for a page renewed. Executors
  keep seconds of history, so no other one could open that snapshot later.
- **Fix:** Three parts.
  - The router renews each session every 20 s.
  - It opens a standby session in each other site at the start, and fails over with the same cursor.
  - The scan's node reads the records at the executors' speed into an unlinked, checksummed file. From then on the scan needs no
    executor, so it outlasts a rolling restart, a drain or a split. Without disk space it falls back on the sessions.
- **Rejected:** Standbys alone, which a rolling restart uses up. A spool alone, which leaves the minutes that a large
  store's records take, and a full disk. A spool in the client, which may have no writable directory.
- **Tests:** `TestScanRenewsSessionWhileVisitorBlocks`, `TestRetainedSessionOutlastsIdleTimeout`,
  `TestScanContinuesOnStandbyAfterLossOfTwoSites`, `TestScanOutlastsRestartOfEveryOtherNode`,
  `TestScanSpoolKeepsOrderWithAndWithoutDiskSpace`.
- **Cost:** Three snapshots per partition instead of one, for a shorter time. The records, with their inline values, are written
  once to the node's disk, up to half of its free space. One new method in the unreleased protocol 4.
- **Not solved:** A scan fails with its own node, as documented, and if all three executors of a partition go before its records are spooled.
