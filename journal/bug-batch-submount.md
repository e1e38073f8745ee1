# `batch` bypassed a mount below the volume

- Found by: the mount tester (a model). Script: `batch_bypasses_submount`.
- Symptom: the command wrote to the directory that the other mount hides.
- Cause: a view has none of the mounts of the volume.
- Fix: `batch` refuses such a volume.
- Test: `TestBatchReportsEarlyConflictAndSubmount`.
- Cost: it does so even if the command would not use that directory.
