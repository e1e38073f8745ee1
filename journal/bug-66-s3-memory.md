# S3 clients took a node far past its memory limit

- **Found by:** the connectors tester and the tester of public reports (models).
- **Symptom:** Malformed `DeleteObjects` from a read-only key, or 64 stalled downloads, used several times `memory_limit`.
- **Cause:** XML was decoded before its entries were counted or the key was checked. Each download read 16 MiB ahead, and the
  limits counted requests, not bytes.
- **Fix:** Requests reserve bytes from two budgets, an eighth of the limit for buffered bodies and listings and a quarter for
  transfers, so stalled transfers leave room for small requests. A download reads ahead only while its budget is under a quarter
  used. The number and size of XML tags are bounded before decoding, and a read-only key is refused before its body is read.
- **Tests:** `TestStalledDownloadsStayWithinTheMemoryLimit`, `TestComplexXMLIsRefusedBeforeDecoding`.
- **Scripts:** `s3_read_only_key_exhausts_node_memory`, `slow_s3_readers_exceed_memory`.
- **Cost:** A node with little memory says `SlowDown` before `max_transfers`, and many concurrent downloads each fetch 1 MiB at a
  time.
- **Later:** [Request headers](bug-s3-headers-exceed-memory.md) have a budget too.
