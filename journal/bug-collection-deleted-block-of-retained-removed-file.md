# A collection deleted a block of a removed file in a snapshot

- **Found by** a model acting as tester. `fsck` reported a missing block until the snapshot was deleted.
- **Cause.** A descriptor restored a deleted file after the scan, a snapshot retained it, and it was deleted again before the sweep, which looked only at the current removed files.
- **Fix.** The sweep then also scans their retained versions.
- **Cost.** One more scan of a short prefix for each sweep.
- **Test.** `TestRemovedFileInSnapshotKeepsItsBlocks`.
