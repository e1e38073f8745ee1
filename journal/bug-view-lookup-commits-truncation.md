# A lookup in a view committed another process's truncation

- **Found by** the mount tester (a model). Script: `view_lookup_commits_truncation`.
- **Symptom.** Other sites read an empty or partial file during `ftruncate(0)`, `write` and `fsync`, with no fault.
- **Cause.** `precedesView` saw in-place writes without the file's mutex. The lookup then waited for the mutex behind the truncation, and committed that.
- **Fix.** It checks again under the mutex, and leaves a replacement uncommitted.
- **Test.** `TestViewCommitsNoTruncationThatPrecedesItInQueue`.
- **Cost.** None.
- **What failed.** A test that started a shell for the lookup passed without the fix on a loaded machine.
