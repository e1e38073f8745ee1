# Bug 84: a burst of cold reads evicted healthy members (not reproduced)

**Found by** the audit after an overload run; see [overload](overload.md). The bound on disk lookups in [overload recovery](overload-recovery.md) came later.

**Attempt.** Nine nodes shared two processors of a busy machine, with their disks in memory. After each of three restarts, 768 callers read 3,000 values of
64,000 bytes. No member was revoked, no leader was elected and no read failed. One processor, a full link and 60 nodes were not tried.

**Second attempt,** in the original setting: nine nodes on one processor, and the benchmark's audit of 6,000 values of 64,000 bytes from each site after the caches were cleared. In one run its 18,000 reads
took 7 s, with no eviction, election or failure. The preload before it did cause evictions, which is [bug 83](bug-83-overload-does-not-end.md).

**A related case.** With nine nodes on three vCPUs and 20,000 clients, 2,000 reads of 500 kB at one instant evicted three members, and one put took 3 s. Those reads were warm, so the cause is the lack of processor time.
