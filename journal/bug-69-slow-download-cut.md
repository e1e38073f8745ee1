# A steady slow download was cut

- **Found by:** the connectors tester (a model).
- **Symptom:** At 6 kB/s the connection ended after about 1 MB.
- **Cause:** One write of 1 MiB had a deadline of a minute.
- **Fix:** A write that times out continues if `TCP_INFO` shows that data was sent in the last minute. Smaller writes would not
  suffice, because the kernel wakes a writer only when a third of the socket's buffer is free.
- **Tests:** `TestWriteTimesOutOnlyWithoutProgress`.
- **Scripts:** `s3_slow_download_is_cut`.
