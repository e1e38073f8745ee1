# An S3 delete removed a directory that another interface had stored

- **Found by** a model acting as tester. After `tierstore put jobs/inbox/`, S3 did not list `inbox/`, and the delete of `inbox/1` deleted it.
- **Cause.** A marker without a mode and attributes counts as a mere parent, and a Put of the Go client left the same.
- **Fix.** A Put of a directory without a mode by the Go client or `put` adds the attribute `tierstore.explicit`. Marking the implicit ones instead would have made every existing parent an object. An attribute needs no new protocol version, and copies, moves and backups keep it. A directory that an earlier release stored in this way cannot be told from a parent, and needs another Put.
- **Cost.** The Go client sees the attribute. Such a directory makes `DeleteBucket` fail as any object does.
- **Test.** `TestDirectoryOfAnotherInterfaceOutlastsItsLastKey`, `TestPutMarksADirectoryWithoutAMode`, `TestPutStoresAnExplicitDirectory`. `TestBucketWithManyImplicitDirectoriesIsDeleted` had made its implicit directories with `PutBytes`.
