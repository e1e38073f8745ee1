# A takeover erased the live locks of other mounts

- Found by: the mount tester (a model). Script: `delegation_erases_live_locks`.
- Symptom: after a stall of 2 s during the takeover of a dead mount's lock, two mounts held one exclusive lock.
- Cause: `tryLock` replaced the table by a delegation whenever the last contention was 2 s old.
- Fix: a mount delegates only if the table has no other session's lock. This adds no request.
- Test: `TestSlowTakeoverKeepsLocksOfOtherSessions`.
