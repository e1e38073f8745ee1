# Bug 26: a lock passed on before its writes were committed

**Found by** the mount tester (a model), with the script `lock_release_does_not_commit_writes`: 10 of 30 increments under `flock`
remained, and every call succeeded.

**Cause.** At first only an explicit unlock committed, and only the descriptor's own file. The first repair committed the
in-place writes of the holder's process group. It skipped rewrites, which are private until their close, and shared locks.

**Fix.** A rewrite or new file registers with the fences of its writer, at `open` and at a write. Every release commits those.
Two promises conflict here: the lock's writes must be visible (M17), and a partial rewrite must not be (M9).

| Rewrite | Release |
| --- | --- |
| Of the exclusively locked file, or by a holder with one thread | Commits it at once |
| By another thread or a descendant | Waits for its close, until its process has been idle for 1 s or for half of `--timeout`, and commits it |
| By a process of the same group that does not have the locked file open, nor has an ancestor | Leaves it private |

**Rejected by reasoning.**

- Registering by process group, as for in-place writes. All jobs of a script share one, so `cp big x & flock lock true` would expose half of `x`.
- Registering by the process that took the lock. The kernel reports a close late, so the next rewrite would count as under the lock.
- Leaving a rewrite private if it is still growing. That loses updates which a local disk keeps, while a local disk shows partial files too.

The first version waited anew each time the kernel restarted the unlock after a signal, so a busy process with a timer never unlocked.
A rewrite now gets one wait (`TestUnlockWithOpenRewriteOutlastsSignals`).

**Tests.** `TestWritesAreCommittedBeforeTheirLockPassesOn`, `TestUnlockCommitsOpenRewrite`, `TestSharedUnlockCommitsOtherFiles`,
`TestUnlockCommitsRewriteOfDescendantOnly`.

**Cost.** A program with threads that unlocks before it closes waits 1 to 5 s, once for each rewrite. A slower rewrite in a process
that frees a lock becomes visible in parts. Opening a rewrite under a lock reads the process's descriptors in `/proc`.

Superseded by [mount-holds-its-locks.md](mount-holds-its-locks.md).
