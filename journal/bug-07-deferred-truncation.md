# A deferred truncation erased acknowledged appends

- **Found by** the mount tester (a model). Script: `deferred_truncate_erases_acknowledged_appends`.
- **Symptom.** Closing a truncated log erased the records that another site had synced since.
- **Cause.** The replacement was conditioned on the FileID alone.
- **Fix.** `ftruncate` commits at once on an `O_APPEND` descriptor or to a size above zero. Other truncations remember the version that they truncated, and compare it with the current one at their commit. Appended bytes are kept. Other changes give `ESTALE` if a local disk would keep them (`erasesLaterChanges`), and are replaced if they are concurrent with the open or the close.
- **Tests.** `TestTruncationKeepsLaterAppends` and the others in `replacement_test.go`.
- **Cost.** An `O_TRUNC` open reads the old content or layout, and its commit reads the record again: one round trip inside the site.

## Cases that a tester (a model) found in the first fix

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `rewrite_erases_acknowledged_range` | The latest write was taken to cover the whole content | Any later in-place write gives `ESTALE`, and an idle period is remembered | `TestRewriteThatWritesLastErasesNoOtherRange`, `TestSecondTruncationKeepsAppendThatFirstHasKept` |
| `new_file_commits_into_later_file` | A new file adopted whichever file had its name, however late | Changes older than 1 s must not cut or overwrite its bytes, and a truncation adopts first | `TestOldChangesOfNewFileSpareOtherCreatorsBytes`, `TestTruncationOfNewFileErasesEarlierContentOfOtherCreator` |
| `truncation_erases_binary_appends` | One leading zero was taken for a hole | A truncation without content keeps a record with under 512 leading zeros. Other zeros give `ESTALE` | `TestTruncationKeepsAppendThatBeginsWithZeros` |
| `truncation_ignores_local_rewrite` | Only `write` committed the mount's pending rewrites first | Every change of the size does | `TestChangeOfSizeFollowsLocalRewrite` |

## What failed

- **Acknowledging a rewrite without applying it,** if the other rewrite had the later wall time (c575f4f). Nine fault tests reported histories that are not linearizable, and the commit was reverted. The argument was that the rewrite can be ordered just before the other. That is false if the other is a transaction that read the truncated version, and a record does not say whether its writer read anything. `TestAcknowledgedRewriteFollowsTransactionThatReadOldContent` has that case.
- **`ESTALE` after every in-place write.** A shell's `>` is a truncation and then an in-place write, so concurrent redirections from two sites would fail (`TestConcurrentShellRedirectionsSucceed`).
- **Merging in-place writes.** A comparison misses written bytes that equal the old ones.

## What remains

Of two rewrites the last to close wins, although a local disk keeps the last to write. An error there would fail ordinary concurrent writers, so it is returned only after 1 to 1.5 s without a write. In a truncation's first second, wall times decide whether another's in-place write is concurrent. A wrong decision gives `ESTALE` or the order of the closes, and both are linearizable.

An in-place write that extends the file and repeats all of its old bytes ("1" to "10") leaves the same record as an append, so its tail is kept (`TestRewriteDoesNotTakeLongerOverwriteForAppend`). Telling them apart needs a new field in the record. `ESTALE` after every append would fail the truncation of a busy log.

The `ESTALE` also reaches calls that succeed on a local disk: a shell's redirection and a lock call (`failed_rewrite_fails_flock_and_appends`). `TestRedirectionSucceedsAfterOtherRewrite` and `TestRewriteOfEmptyFileKeepsRemoteAppend` are expected failures. Another descriptor's append commits the rewrite first, and proceeds if that is dropped (`TestEarlierAppenderSucceedsAfterFailedLocalRewrite`). An appender that the writer or a descendant opens later joins the rewrite, and fails with it (`TestAppendSucceedsAfterFailedLocalRewrite`). Giving it the committed file instead broke its `SEEK_END` and `fchmod` (`append_open_restores_old_size_of_rewrite`), and was reverted.
