# The booking example answered from unvalidated reads

- **Found by:** the client tester (a model).
- **Symptom:** A retry got 409 although its booking held the seat, and a flight was 404 after a crash of the mount worker.
- **Cause:** An error inside a view was returned without committing the view, and `EEXIST` and `ENOENT` were mapped to statuses
  whatever had caused them.
- **Fix:** An update reads before it writes, and a refusal is returned only after the read-only view has committed. Only such
  refusals give 4xx. A lost view or an unknown outcome starts another attempt, and the outcome stays unknown (500) until an
  attempt has an answer. Both requests are idempotent, and an ID with other content is refused.
- **Tests:** `TestRepeatedRequestsGetTheSameAnswer`, `TestUnknownOutcomeLastsUntilAnAnswer`, `TestMissingMountIsNoMissingFlight`.
- **Scripts:** `booking_retry_reports_conflict`.
- **Cost:** A refusal takes a commit.
