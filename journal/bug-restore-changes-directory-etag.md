# A restore changed the ETag of S3 objects named `dir/`

- **Found by** the operations tester (a model). Script: `restore_drops_s3_directory_metadata`.
- **Symptom.** The ETag ended in `-1`, and the checksum and `x-amz-meta-mtime` were gone.
- **Cause.** The content record applies only at its ChangeTime. The backup replaced that by the directory's, and the restore changed
  it again when it set the directory's modification time.
- **Fix.** Both steps put their time into the record.
- **Test.** `TestRestoreKeepsTheS3ContentRecordOfDirectoryValid`.
- **Cost.** A restore keeps the directories' attributes in memory.
