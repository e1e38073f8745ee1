# A few paused S3 clients stop the endpoint

**Open.** The fix below (`d544513`) was reverted, because it [cut transfers that were making progress](bug-steady-downloads-are-reset.md).

**Found by** a model acting as tester, on an idle node with a limit of 512 MiB. A running client sent GETs from 2 to 14 s after the others had paused. One run each.

| Paused requests | What they held | Failed GETs before | With the reverted fix |
| --- | --- | --- | --- |
| 80 uploads of 1 MiB | The 64 MiB for buffers | 4 of 4 | 0 of 58 |
| 1,100 uploads of 1 KiB | The 1,024 request slots | 4 of 4 | 0 of 59 |
| 80 downloads of 8 MiB | The memory for transfers | 4 of 4 large ones | 1 of 38 |

**Cause.** A request keeps its share of each limit for 20 s without a byte of its body, and for a minute without progress of its response, whoever waits.

**Reverted fix.** Every 50 ms the endpoint checks the requests that wait for their clients, by `TCP_INFO`. For each request that waits for a limit, it resets the connection of one holder that has
been silent for 40 checks, the longest stalled first. An upload that is cut has not been applied, and SDKs retry it.

**Rejected.** Shorter timeouts would cut [slow downloads](bug-69-slow-download-cut.md) on an idle endpoint. Releasing only the request slot would leave the buffers, which were exhausted first.

**Not built.** An idle request could release its slot and memory without losing its connection: a download would read its window again, and an upload would move its partial body to disk.

**Test.** The expected failure in `TestIdleClientFinishesWhileAnotherRequestWaits`.
