# Replies to paused clients exceed a node's memory limit

**Found by** a model acting as tester. Sixty clients, each paused with 1,000 reads of 120 kB in flight, took a node with a limit of 512 MiB to 1.2 to 1.7 GiB for as long as the pause lasted.

**Cause.** Queued replies were bounded only for each connection, and only the side that dials probes a connection.

**Fix.** While any client has 16 KiB queued, the node sums those queues every 100 ms. Beyond 1/16 of `memory_limit` it closes the connections that have not moved for ten checks, the longest
stalled first. A client that resumes dials again and repeats its requests, as after any lost connection.

**Rejected.** One counter of the node that every reply updates would be a contended cache line on the path of each read. A write timeout would disconnect a paused client that costs nothing.

**Remains.** Clients that all stop within the same second exceed the budget for that second, and one that reads slowly is bounded only by its connection's limit.

**Test.** `TestUnreadRepliesBeyondTheBudgetCloseOnlyTheStalledClient`.
