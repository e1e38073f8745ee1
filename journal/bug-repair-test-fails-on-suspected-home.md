# The test of repair and fsck failed when its warmup bypassed a home

**Found by** `TestRepairAndFsck`, once on 5 shared CPUs: after `warmup`, no home cached one of its 1,000 small objects.

- **Cause.** A read bypasses a home that is silent for 50 ms. The node that stands in for it caches the bytes, and can then answer the warmup's second pass too.
- **Fix.** The test sets `suspect_after` to 1 s, as `TestNoReadIsColdAfterWarmup` does. Its assertions are unchanged.
- **Result.** With eight copies on 8 CPUs, 1 of 24 runs failed before and 0 of 24 after.
