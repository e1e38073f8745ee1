# On full disks, a file with 300 shared holders could not be locked from another mount

**Found by** a model acting as tester, on the real programs.

**How it showed.** The other mount waited for ever, because the delegation was never replaced by the table.

**Cause.** Full disks accepted bookkeeping of up to 4 KiB, and the table had one entry for each holder.

**Fix.** Equal locks of a mount share one entry. For distinct ranges, full disks accept a lock table of up to 64 KiB, the largest value that needs no block. That has room for the 1,024 ranges
of at least two mounts. The check is part of a node's admission, not of execution, so it needs no version.

**Cost.** A lock table can take 64 KiB of a full disk's reserve.

**Tests.** `TestSpaceUseOfEachKindOfWrite`, `TestEqualSharedLocksNeedOneTableWrite`.
