# rm -r .tierstore/ deleted the S3 keys

- **Found by** the operations tester (a model). Script: `rm_of_reserved_prefix_deletes_s3_keys`.
- **Cause.** An administrator may write internal keys, and `rm` did not check for them. Backups omit them.
- **Fix.** `rm -r` refuses that prefix. One internal key can still be deleted by its full name.
- **Test.** `TestRemovalRefusesInternalDirectories`.
- **Cost.** None.
