# An interrupted rotation of the authority split the cluster

- **Found by** a model acting as tester. `credential rotate --authority switch` got SIGHUP before it had written every file. `retire` was then accepted, and
  nodes with the new files dropped their connections to the others.
- **Cause.** A step is recorded before its files are written, and the next step compared only the serial numbers of the nodes with those of their files.
- **Fix.** `switch` and `retire` refuse while a file in the deployment directory has another issuer than the current authority, or lacks a trusted one. A plain `rotate`
  finishes the step. The check needs no record, so it also notices an interruption of an older binary. `add` counts as done only once `ca.crt` has both authorities.
- **Cost.** Each of the two steps reads every credential file once more.
- **Tests.** `TestInterruptedAuthorityStepBlocksTheNext`, `TestAuthorityIsAddedOnlyOnceItIsTrusted`.
