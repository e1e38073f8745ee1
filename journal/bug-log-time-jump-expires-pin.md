# A jump of log time ended a running backup

- **Found by** a model that read the users of log time after [the erased window](bug-log-time-jump-erases-window.md).
- **Symptom.** A backup or `Scan` got `ErrExpired` when log time jumped by about five minutes or more.
- **Cause.** The pin of a scan was deleted once log time was five minutes beyond its last renewal.
- **Fix.** Its lifetime is measured as a TTL is, with monotonic clocks.
- **Cost.** The pin of a killed backup can last five more minutes after each restart of the node that deletes it.
- **Remains.** Executors drop events by log time, so a jump of an hour gives `ErrExpired` to a watch that has not read the events before it. A checkpoint would need the measured time, which executors do not have
  (expected failure `TestEventsOutlastJumpOfLogTime`).
- **Test.** `TestPinOutlastsJumpOfLogTime`.
