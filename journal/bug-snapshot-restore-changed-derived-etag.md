# A snapshot restore changed the ETag of an object that S3 had not written

- **Found by** a model acting as tester. `If-Match` with the ETag of the snapshot failed after the restore.
- **Cause.** Such an ETag derives from the version and the FileID, which a restore changes.
- **Fix.** A restored record keeps the original FileID beside the original version, and the ETag derives from those. A restore of a backup still gives such an object a new ETag.
- **Cost.** Up to 10 bytes in a restored record.
- **Test.** `TestRestoreKeepsADerivedETag`.
