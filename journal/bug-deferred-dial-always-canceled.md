# A light client canceled every deferred dial that outlasted a tick

- **Found by** a model acting as tester, as a regression of [the cancellation of spare dials](bug-handshakes-stop-cluster.md#the-second-fix). After a failover to a site 30 ms away, a client stayed on one node, and began and dropped a handshake every 2 s.
- **Cause.** The client took a suspected node without a connection for a late handshake. A deferred node is suspected before its dial starts. `dev up` does not delay clients, so no run had a handshake above 25 ms without overload.
- **Fix.** A dial is late only once it has lasted for the node's silence limit (`isDialLate`), and one that the client has paced itself is never canceled.
- **Cost.** A spare dial may be canceled up to 0.4 s later.
- **Test.** `TestSimulatedClientCancelsNoDeferredDialAfterAFailover`.
