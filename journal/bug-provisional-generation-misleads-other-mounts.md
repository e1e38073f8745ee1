# A generation from write-behind misleads other mounts

**Found by** a model acting as tester, with no fault. A rewrite on an ordinary mount erased an acknowledged append to a file that write-behind had created, and a reader at the end continued in a rewrite.

**Cause.** A batch gives a file the provisional generation that its own mount has already shown, which is below the version of the commit. Other mounts recognized a put by the equality of the two.

**Fix.** `Info.IsPutVersion` also accepts the version that the history records for such a put. A rewrite of a new name keeps the appends to any file that was empty after its last overwrite.

**Rejected.** Storing the provisional version in the history makes the equality hold, but dates the write too early, so an older rewrite would replace it.

**Tests.** `TestRewriteKeepsAppendToFileThatWriteBehindHasCreated`, `TestReaderAtEndDoesNotContinueInRewriteOfWriteBehind`.
