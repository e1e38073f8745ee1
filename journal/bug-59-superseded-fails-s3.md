# `revoke --superseded` failed S3 requests

- **Found by:** the operations tester (a model): `superseded_fails_s3_requests`.
- **Symptom:** A few responses of 503 when the node's old certificate was revoked.
- **Cause:** The endpoint's client had connected with that certificate, so the node closed the connection. The client is pinned to its
  node, and a pinned client retried nothing.
- **Fix:** A pinned client sends an unanswered request again, at most twice, on a new connection with the current certificate. It
  still returns a node's refusal at once.
- **Test:** `TestPinnedClientRepeatsRequestOnClosedConnection`.
- **Cost:** A pinned client reports a dead node up to 24 ms later.
