# One unknown outcome released all locks of a mount

- **Found by** the history tester (a model). Script: `interrupted_commit_drops_other_locks`.
- **Symptom.** A signal interrupted one holder's `fsync` during a stall. Another site then took an unrelated, idle process's lock.
- **Cause.** The late commit was fenced by deleting the lock session, which all locks of the mount share. So was a late write of a lock table.
- **Fix.** The session remembers such commits, and cancels them before its next commit, grant or table write, and before a handover. A table
  with an unknown outcome is published again. A downgrade reaches the table only after its grant, or a failed call would leave two holders.
- **Tests.** `lock_outcomes_test.go`.
- **Cost.** Until the cancellation succeeds, no lock of that mount passes on. A downgrade that also extends its range takes two commits.
- **Rejected.** Cancelling inside the unlock, which could then fail in an outage, although a close cannot be repeated.
