# `credential rotate --offline` did not check the running nodes

- **Found by** the operations tester (a model). Script: `offline-rotation-skips-running-nodes`.
- **Symptom.** With one node down, `--authority switch` asked for `--offline`, and then succeeded although three running voters did not trust the new authority.
- **Cause.** The flag omitted the whole check. That became harmful once [a silent node required it](bug-superseded-revokes-current.md).
- **Fix.** The flag skips only the nodes that do not answer, or all if the cluster's status cannot be fetched.
- **Test.** `TestAccess`, "a certificate in use is not invalidated".
- **Cost.** With the whole cluster down, the command first waits for its connection to fail.
