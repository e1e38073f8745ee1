# Healthy uploads made a node disconnect slow readers

**Found by** a model that read the fix for [unfinished requests](bug-unfinished-requests-exceed-memory.md) after [a similar mistake](bug-steady-downloads-are-reset.md). A unit test shows it; it was not run on separate processes.

**Cause.** Requests in transit counted in the budget for unread replies. With a limit of 512 MiB, nine blocks in transit exceeded it. The node then closed each client whose replies had not moved for a second,
however few those were. The kernel wakes a writer only when a third of its buffer is free, so a slow, steady reader can look like that.

**Fix.** Requests count only against clients that have stopped inside a request. Any received segment is progress there, so a slow, steady sender stays.

**Remains.** Beyond the budget, an upload that delivers nothing for a second, as after repeated packet loss, loses its connection.

**Test.** `TestUploadsBeyondTheBudgetCloseNoSlowClient`.
