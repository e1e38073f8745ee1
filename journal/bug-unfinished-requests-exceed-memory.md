# Unfinished requests exceeded a node's memory limit

**Found by** a model acting as tester. A proxy stopped each of 250 uploads of 4 MiB after 3 MB and kept the node's connection open, as a client's host does when it pauses or loses power.
The node had a limit of 512 MiB and took 1,608 MiB. When the proxy closed the connections instead, it took 118 MiB. `SIGSTOP` of 800 uploading clients did not show it, probably because loopback's buffers hold a whole block.

**Cause.** A connection allocates a request's size when its header arrives, before any admission, and the accepting side has no read timeout.

**Fix.** A request of 16 KiB or more counts in the budget for [unread replies](bug-paused-clients-exceed-memory.md) until its last byte. Beyond that budget the node closes the connections that have
not moved for a second. The same run now ends at 390 MiB. Requests count [only against clients that stop inside one](bug-uploads-disconnect-slow-readers.md).

**Cost.** While uploads are in progress, the node scans its connections every 100 ms.

**Remains.** Clients that keep sending slowly are bounded only by one request for each connection.

**Test.** `TestUnfinishedRequestBeyondTheBudgetClosesItsConnection`.
