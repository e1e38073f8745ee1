# A cancellation succeeded although the commit could still apply

- **Found by:** the regression tester (a model), by reading. It was not shown on real processes.
- **Symptom:** `CancelCommit` returned nil, and the cancelled transaction applied afterwards.
- **Cause:** A node that refused the deadline was taken as proof that it had passed. A node only estimates log time, and also refuses a
  deadline that is too far ahead.
- **Fix:** After a refusal the client submits a transaction that changes nothing, until its version is past the deadline, the
  cancellation is accepted, or the documented 20 s have passed.
- **Test:** `TestCancelCommitDoesNotTrustEstimateOfLogTime`.
- **Cost:** One more commit after a refusal. If log time has gone back in a restart, the key's writes on that mount wait for up to 20 s.
