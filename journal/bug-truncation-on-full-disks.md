# Full disks refused a truncation to zero

**Found by** the operations tester (a model), with `full_disk_refuses_truncation_to_zero`.

**Cause.** An empty put adds nothing if its key exists. The list of conditions that prove this lacked `IfUnreserved`, which the mount uses, and also `IfAccess`, `IfSize` and `IfRevision`.

**Fix.** The list has all of them.

**Test.** `TestEmptyingAFileAddsNothingUnderEachConditionOfPresence` failed without the fix.
