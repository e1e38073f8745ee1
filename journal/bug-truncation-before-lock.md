# A truncation from before a lock hid and erased the updates under it

- Found by: the mount tester (a model). Script: `truncation_before_lock_erases_locked_updates`.
- Symptom: workers opened a counter with "w+" and then took turns under a lock on another file. 4 of 6 increments remained.
- Cause: a truncation is private until its commit, so each worker first read its own empty file, and its unlock replaced the others' count.
- Fix: a read or `stat` of an uncommitted truncation, by a holder whose latest lock is newer, checks the committed file. If that has
  changed, it commits the truncation as one that precedes the change. An empty truncation of an empty file then joins the file. One
  that would erase the change gives `ESTALE`.
- Rejected by reasoning: committing the caller's rewrites at each lock call would expose half of an export that queries SQLite between
  its writes. Checking at a write would fail plain rewrites in every process that also uses locks; those stay ordered at their commit.
- Test: `TestTruncationBeforeLockHidesNoLockedUpdate`.
- Cost: one lookup inside the site for each such read.
