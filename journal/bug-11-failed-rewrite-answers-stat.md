# A failed rewrite answered stat of its path

- **Found by** the mount tester (a model). Script: `failed_replacement_answers_stat_of_path`.
- **Symptom.** After a failed `fsync` of an `O_TRUNC` descriptor, `stat` gave size 0 to the whole mount.
- **Cause.** Any open descriptor of the node answered a `stat`, and the guard looked only at `pendingFiles`, which a failed rewrite has left.
- **Fix.** `findCallersDescriptor` asks the descriptors of the node whether the caller may see their rewrite, whatever its state.
- **Test.** `TestFailedRewriteDoesNotAnswerStatOfPath`.
- **Cost.** None.
