# SIGTERM cut S3 transfers after 5 s

- **Found by:** a lead of the list of bugs, confirmed by the connector tester (a model).
- **Symptom:** A GET and a PUT of 60 MiB at 5 MB/s failed during a planned restart.
- **Cause:** `Server.Close` waited 5 s and closed every connection.
- **Fix:** A node and `tierstore s3` first call `Server.Drain`, which waits for up to 10 minutes or a second signal. The node
  serves normally meanwhile.
- **Tests:** `TestDrainWaitsForSlowUpload`.
- **Scripts:** `sigterm_cuts_s3_transfers`.
- **Cost:** A restart lasts as long as the slowest transfer, and the unit's `TimeoutStopSec` is 11 minutes.
- **Not solved:** A transfer that needs over 10 more minutes is cut. Without a limit one slow client could block a restart for
  ever.
