# A waiter on the holder's mount was overtaken by a later one

**Found by** a model acting as tester, on the real programs.

**How it showed.** Waiters arrived 1 s apart on the holder's mount and in two other sites. The grants went to the second, the first and the third.

**Cause.** A call that waits for a local lock is not in the queue, and a call outside the queue yielded to every entry.

**Fix.** A call that has waited yields only to earlier tickets, and the write that publishes an unlock keeps the entry of a local call that is next (`filelock/entries.go`).
Putting such calls into the queue was rejected: contention inside one mount would end its delegation and cost two commits for each wait.

**Cost.** None. The handoff inside a mount saves two commits.

**Test.** `TestWaiterOnHoldersMountKeepsItsPosition`.
