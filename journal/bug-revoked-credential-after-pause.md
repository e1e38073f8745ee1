# A resumed site applied a write of a revoked credential

- **Found by** the operations tester (a model): `revoked_credential_works_after_pause`.
- **Symptom.** A site was paused during a revocation. A `put` that waited for it, 8 s later, overwrote an object.
- **Cause.** A node refused clients only until its first read of the revocations. After a pause, requests raced with the next read.
- **Fix.** Each read of the list admits clients for 6 s from its start, and a failed one is repeated at once. Each request is also checked against the list, because a
  connection can hold requests when the list changes.
- **Test.** `TestResumedSiteRefusesCredentialRevokedDuringItsPause` failed 3 of 3 times without the fix.
- **Cost.** After an outage of over 4 s, a node refuses clients until one lookup has succeeded. A request costs a reading of the clock and two map lookups.
- **What failed.** Answering such a request with `ErrPermission` failed a write in `TestAccess`, whose client had a new certificate but an old connection. The connection is closed instead.
- **What remains.** A node that is paused for under 6 s can accept the credential for that long, because it must serve through a pause of 3 s.
  `TestRevocationAppliesOnTimeDuringShortOutage` is expected to fail: a node accepts the credential 2.5 s after its revocation. The test cuts the node off, because
  after a pause the request races with the next read of the list.
