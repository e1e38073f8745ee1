# Bug 2: a test lost the port of a stopped node

**Found by** `TestSuccessiveCallsShareOneTimeoutDuringAnOutage`, which failed once in CI. That run's message was not kept. Of 150
copies that ran at once on four CPUs, 3 failed with `bind: address already in use`.

**Cause.** The test harness, not the client. `transporttest` listened on ephemeral ports, and the kernel could give one to another
socket during the 10 s or more for which the test stops its nodes.

**Fix.** A socket that is bound and does not listen keeps each port until the test ends. The test is unchanged.
`TestStoppedNodeKeepsItsPort` checks the reservation.

**Open.** The reservations of `dev up --detach` still end with that command.
