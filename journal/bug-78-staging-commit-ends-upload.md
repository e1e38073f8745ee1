# A short outage or overload ended a long upload

- **Found by:** the client and storage testers (models).
- **Symptom:** An open upload failed if the outage covered a full minute of its age.
- **Cause:** The commit that keeps its blocks was tried once, although they last for minutes more.
- **Fix:** It is retried every second until it succeeds or the blocks expire. After an unknown outcome the same conditional
  transaction is repeated, and a conflict is resolved from the staging object's size. `Flush` resolves it first. The final commit
  of `put` is retried under overload.
- **Tests:** `TestUploadOutlastsFailedStagingCommits`.
- **Scripts:** `long_upload_overload`, `outage_cancels_idle_upload`.
- **Not solved:** A block that is being sent during an outage still fails after `Timeout`.
