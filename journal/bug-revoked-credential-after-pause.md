# A resumed site applied a write of a revoked credential

- **Found by** the operations tester (a model): `revoked_credential_works_after_pause`.
- **Symptom.** A site was paused during a revocation. A `put` that waited for it, 8 s later, overwrote an object.
- **Cause.** A node refused clients only until its first read of the revocations. After a pause, requests raced with the next read.
- **Fix.** Each read of the list admits clients for 6 s from its start, and a failed one is repeated at once. Each request is also checked against the list, because a
  connection can hold requests when the list changes.
- **Test.** `TestResumedSiteRefusesCredentialRevokedDuringItsPause` failed 3 of 3 times without the fix.
- **Cost.** After an outage of over 4 s, a node refuses clients until one lookup has succeeded. A request costs a reading of the clock and two map lookups.
- **What failed.** Answering such a request with `ErrPermission` failed a write in `TestAccess`, whose client had a new certificate but an old connection. The connection is closed instead.

## From 6 s to 2 s

That fix let a node accept the credential for 6 s, because one limit had two jobs: bounding the list's age, and serving through a pause of 3 s. They are now
separate. A list admits calls for 2 s, and is read every 0.5 s. Between 2 s and 6 s a call waits for the next read, if the node reaches the metadata service, and is refused otherwise.

| Option | Result |
| --- | --- |
| Refuse at 2 s | Fails the requests that wait for a node during a pause of 2 to 3 s, which the guarantees say are served |
| Make `credential revoke` wait until every node has confirmed, or for 6 s | Correct after it returns, but the credential works for as long as before, and any node that is down slows the command |
| Wait in the connection's reader | Chosen. It keeps the order of calls and needs no queue |

**Cost.** Two lookups of one key per node and second instead of 0.5: 1,800 a second for 900 nodes. **Tests.** `TestRevocationAppliesOnTimeDuringShortOutage`, `TestClientGateAdmitsOnlyUnderValidList`.
