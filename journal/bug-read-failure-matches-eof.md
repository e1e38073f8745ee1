# A reader's failure matched `io.EOF`

- **Found by:** the store tester (a model). Script: `reader_failure_matches_eof`.
- **Symptom:** Behind TCP proxies, an outage ended a read loop that tests `errors.Is(err, io.EOF)` after 256 KiB of 40 MiB, without an error.
- **Cause:** The transport wrapped the socket's `io.EOF`, and every layer above kept the chain.
- **Fix:** The transport keeps only the text of `io.EOF` and `io.ErrUnexpectedEOF`, which covers every call.
- **Test:** `TestFailedReadIsNoEndOfFile`.
