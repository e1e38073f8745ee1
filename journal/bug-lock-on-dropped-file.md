# A lock on a file whose creation had failed excluded nobody

**Found by** a model acting as tester, on the real programs.

**How it showed.** Two sites held an exclusive lock on one path, with no fault. One of them had opened it with `O_CREAT`, and that commit had failed for good.

**Cause.** A failed file has no write buffer, so the commit before a lock call returned nil, and the lock went to a FileID that no object had.

**Fix.** A descriptor's first lock call checks that the identity is committed (`checkCommittedIdentity`). Write-behind had the same mistake by another route: a queued creation
counts as committed, and the queue can be dropped. The check therefore drains the queue, and after a drop requires that the file exists.

**Cost.** With write-behind, the first lock call of each descriptor waits for the queue even under a delegation.

**Tests.** `TestFileWhoseCreationHasFailedCannotBeLocked`, `TestFileWhoseQueuedCreationWasDroppedCannotBeLocked`.
