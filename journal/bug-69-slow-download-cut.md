# A steady slow download was cut

- **Found by:** the connectors tester (a model).
- **Symptom:** At 6 kB/s the connection ended after about 1 MB.
- **Cause:** One write of 1 MiB had a deadline of a minute.
- **Fix:** A write that times out continues if `TCP_INFO` shows that data was sent in the last minute. Smaller writes would not
  suffice, because the kernel wakes a writer only when a third of the socket's buffer is free.
- **Tests:** `TestWriteTimesOutOnlyWithoutProgress`.
- **Scripts:** `s3_slow_download_is_cut`.
- **Not solved:** At 1 kB/s for 170 s, a client with a receive buffer of 16 KiB and Ethernet segments got everything. One with
  loopback's defaults was cut. A receiver reopens its window only when a large part of its buffer is free, and until then the
  endpoint cannot tell it from an idle one. A longer timeout would let idle clients hold transfer slots for as long.
