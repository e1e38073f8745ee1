# A shed handshake was reported as an incompatible release

**Found by** a model acting as tester. Of 2,500 clients that started together, 34 and 11 in two runs ended with "its release is too old or too new". They had the nodes' own release.

**Cause.** The [queue of handshakes](bug-handshakes-stop-cluster.md) shed a connection with the TLS alert `internal_error`. The dialler took every alert that does not concern a certificate for a version mismatch.

**Fix.** The node closes a shed connection without an alert, so clients of earlier releases do not blame the release either. The dialler names the release only for `no_application_protocol`.

**Cost.** The client's error says only that the node is unavailable. The node's log names the overload.

**Tests.** `TestShedHandshakeSendsNoAlert` and `TestOnlyAProtocolMismatchNamesTheRelease`.
