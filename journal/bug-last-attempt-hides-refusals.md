# An attempt at the deadline turned refusals into an unknown outcome

- **Found by** `TestNoCoordinatorSubmitsDamagedTransaction`, once in CI under the race detector.
- **Symptom.** A transaction that every coordinator had refused ended with "may be in the log" after 3 s.
- **First cause.** The router sent a refused transaction again until its deadline, each attempt with the remaining time as its timeout. An attempt that began
  less than a round trip before the deadline was still in flight then, so its outcome was unknown. On loopback that is rare. With 30 ms to the other sites it is a
  large share of the time, so a cluster that only refuses gave its callers needless unknown outcomes.
- **Second cause.** The damage was in the router's own copy, so no retry could succeed. It took 3 s, and made the router avoid every healthy coordinator.
- **Fix.** No attempt starts in the last 200 ms unless the outcome is unknown already. After a refusal the router verifies its own copy, and returns a damaged one
  to its writer at once. The test is unchanged, and no longer waits for three timeouts.
- **Tests.** `TestRefusedTransactionIsNotSentJustBeforeItsTimeout` and `TestRefusedTransactionIsSentAgainOnlyIfItIsIntact` each fail without their part of the fix.

**Rejected.** Letting the last attempt outlast the deadline: the timeouts of callers are derived from the router's.
