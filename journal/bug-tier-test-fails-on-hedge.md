# The test of the cache tiers failed when a read was hedged

**Found by** `TestEachTierServes`, in one full run of the tests: a read that should have come from the remote tier came from the durable one.

- **Cause.** The test was wrong. A read that has waited for 20 ms also asks the next source, and the first reply wins. The test asserts the source of each read, so any pause of its process could fail it.
- **Evidence.** With SIGSTOP for 30 ms about every 40 ms, 13 of 180 runs failed, and 9 of 180 on 7b03bd1. In all 22, `HedgedReads` was above 0, and the bytes were right.
- **Wrong guess.** The change that makes a read try a second copy after `ErrInvalid` has no part in it.
- **Fix.** The test's nodes hedge and suspect a peer only after 1 s (`keepReadsOnFirstSource`). Its assertions are unchanged. A hedge that ignores its delay still fails it, and `TestStuckReplicaIsHedged` keeps the default delays.
- **Result.** 0 of 240 runs failed under the same pauses.
- **Cost.** None in the product: `Tuning.MinHedgeDelay` is zero outside tests.
- **Review** by a model that did not write the change. It agreed, but showed that the test no longer notices a default delay that is too short. `TestReadIsNotHedgedBeforeItsDelay` does.
