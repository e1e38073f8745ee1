# Bug 25: half a transaction committed after a crash

**Found by** the mount tester (a model), with the script `view_half_commits_after_worker_crash`. `mkdir -p` inside a lost
view began a new one, whose commit applied the second half. The idle timeout did the same.

**Cause.** A lost view left no trace.

**Fix.** A memory file of the supervisor records each view's name and outcome. A view that a crash, the idle timeout or an early
conflict ended stays failed until `rmdir`. Only when all 16,384 names are in use does a `mkdir` free the least recently used one, if it is
lost and has been idle for 5 minutes. The directory journal was not used, because its rewrite is not atomic.

**Test.** `TestViewStaysFailedAfterWorkerCrash`, `TestIdleViewKeepsItsNameAndStaysFailed`, `TestIdleViewThatFailedEarlyKeepsItsName`.

**Cost.** Four writes to memory files for each transaction, not measured. A program that reuses a name must `rmdir` it first.
