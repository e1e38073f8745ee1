# `revoke --superseded` revoked certificates in use

- **Found by:** the operations tester (a model). Scripts: `superseded_revokes_current_certificate`, `rotation_ignores_paused_nodes`.
- **Symptom:** If the nodes' directories had been moved to their hosts, the documented rotation stopped the whole cluster. A site that was
  paused during the command, and still had old files, was cut off.
- **Cause:** Missing evidence counted as consent. Without a file no certificate was current, so all were revoked, and `rotate` took the node
  for revoked. A node that did not answer passed the check.
- **Fix:** Both are refusals, also for `--authority switch` and `retire`. `rotate` issues a certificate for every member that has an unrevoked
  one. The guard against a plain `revoke` of a member no longer depends on its file.
- **Test:** `TestCertificateThatMayBeInUseIsNotRevoked`.
- **Cost:** While a selected node is down, these commands need `--offline`.
