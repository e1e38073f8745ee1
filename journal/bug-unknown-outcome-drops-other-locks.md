# One unknown outcome releases all locks of a mount (open)

- **Found by** the history tester (a model). Script: `interrupted_commit_drops_other_locks`.
- **Symptom.** A signal interrupts one holder's `fsync` during a stall. Another site then takes an unrelated, idle process's lock. Writes stay fenced, but a holder that only reads runs beside the new one.
- **Cause.** The late commit is fenced by deleting the lock session, which all locks of the mount share.
- **Not fixed.** The holder's locks could instead wait for the cancellation of that commit, on every path that releases one. No fix was built.
- **Test.** `TestUnknownOutcomeKeepsLocksOfOtherHolders` is expected to fail.
