# Timeout did not bound a large PutBytes

- **Found by:** the client tester (a model).
- **Symptom:** In an outage, concurrent calls took many times `Timeout`.
- **Cause:** Without a deadline, the wait for an upload or fetch slot was limited to an hour.
- **Fix:** The wait ends once `Timeout` passes in which no transfer of the client succeeds. A plain limit would fail bursts on a
  healthy cluster, which now only queue.
- **Tests:** `TestTimeoutBoundsTheWaitBehindStalledTransfers`.
- **Scripts:** `put_exceeds_timeout`.
- **Not solved:** The wait, the upload and the commit each have their own `Timeout`.
