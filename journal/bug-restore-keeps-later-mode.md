# restore --overwrite kept a later mode and owner

- **Found by** the operations tester (a model). Script: `restore_overwrite_keeps_later_owner_and_mode`.
- **Symptom.** A restore did not undo `chmod 666` on an object from S3 or the Go client.
- **Cause.** An entry without a mode left the existing mode, to spare a destination directory that the operator has restricted.
- **Fix.** With `--overwrite`, only that directory is spared, and any whose mode is not 0777.
- **What failed.** Clearing those too exposed objects that were stored after the backup (`restore_overwrite_exposes_later_object` and `restore_overwrite_makes_later_object_writable`, by testers of the fix, both models).
- **Tests.** `TestOverwriteRestoresAbsenceOfMode`, `TestOverwriteKeepsRestrictionOfDirectoryWithoutMode`.
- **Cost.** A file's later, narrower mode is undone too, as it already was for a file from a mount.
