# Bug 84: a burst of cold reads evicted healthy members (not reproduced)

**Found by** the audit after an overload run; see [overload](overload.md). The bound on disk lookups in [overload recovery](overload-recovery.md) came later.

**Attempt.** Nine nodes shared two processors of a busy machine, with their disks in memory. After each of three restarts, 768 callers read 3,000 values of
64,000 bytes. No member was revoked, no leader was elected and no read failed. One processor, a full link and 60 nodes were not tried.
