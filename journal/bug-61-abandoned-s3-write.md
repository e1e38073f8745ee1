# An abandoned S3 write applied when its endpoint resumed

- **Found by:** the connectors tester (a model).
- **Symptom:** A PUT timed out at a paused endpoint. Over 20 s later the endpoint resumed, and the PUT replaced a later
  acknowledged write.
- **Cause:** The commit's lifetime started after the pause, and net/http reports a disconnect from a background read that lost the
  race with the commit.
- **Fix:** Each commit of a request reads the socket's `TCP_INFO` after it has read the clock. It stops if the client has
  disconnected, and otherwise shortens its lifetime by the time since the request's last byte arrived. That also covers a client
  whose FIN is lost. The signature's time is no bound, because clocks may differ by 15 minutes.
- **Tests:** `TestWriteOfDisconnectedClientIsNotApplied`, `TestRequestAgeIncludesTimeInSocket`, `TestOldRequestIsNotCommitted`.
- **Scripts:** `s3_abandoned_put_applies_after_pause`.
- **Cost:** One `getsockopt` for each commit. A write that cannot start its commit within 12 s of its last byte gets 503.
- **Not solved:** The endpoint cannot see time that a request spends in a proxy or in the network, unless the disconnect arrives
  with it. The time in which a copy reads its source does not count either; a disconnect still stops it.
