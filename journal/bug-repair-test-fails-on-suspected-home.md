# The test of repair and fsck failed when its warmup bypassed a home

**Found by** `TestRepairAndFsck`, once on 5 shared CPUs: after `warmup`, no home cached one of its 1,000 small objects.

- **Cause.** A read bypasses a home that is silent for 50 ms. The node that stands in for it caches the bytes, and can then answer the warmup's second pass too.
- **Fix.** The test sets `suspect_after` to 1 s, as `TestNoReadIsColdAfterWarmup` does. Its assertions are unchanged.
- **Result.** With eight copies on 8 CPUs, 1 of 24 runs failed before and 0 of 24 after.
- **Review** by a model that did not write the change. It confirmed the cause: with pauses of 300 ms on one node after another, 5 of 10 warmups left a home without its bytes before the
  change, and 0 of 10 after. It refused the change alone, which hid that bug and left the second pass untested, and accepted it with the tests below and [another fix](bug-warmup-loads-other-site.md).
- **Open.** `TestWarmupThroughOtherNodeLoadsHomeThatMissedFirstPass` shows the bug, and is expected to fail. It costs a cold read. A fix needs a read that skips the entry node's copy, which the protocol lacks.
  `TestWarmupLoadsHomeThatMissedFirstPass` fails without the second pass.
