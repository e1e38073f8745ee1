# Bug 2: a test lost the port of a stopped node

**Found by** `TestSuccessiveCallsShareOneTimeoutDuringAnOutage`, which failed once in CI. That run's message was not kept. Of 150
copies that ran at once on four CPUs, 3 failed with `bind: address already in use`.

**Cause.** The test harness, not the client. `transporttest` listened on ephemeral ports, and the kernel could give one to another
socket during the 10 s or more for which the test stops its nodes.

**Fix.** A socket that is bound and does not listen keeps each port until the test ends. The test is unchanged.
`TestStoppedNodeKeepsItsPort` checks the reservation.

**`dev up --detach`.** Its reservations were abstract sockets, which ended with the command, so another development cluster could
take a killed node's port. Passing the sockets to the nodes would not do: `dev heal` cannot obtain one that another process holds.
They are now shared locks on bytes of the null device, which each process of the cluster has as its standard input
(`TestRunningProcessKeepsPortsOfStoppedNodes`). A cluster with no running process reserves nothing.
