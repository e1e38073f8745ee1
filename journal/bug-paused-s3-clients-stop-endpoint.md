# A few paused S3 clients stop the endpoint

The first fix (`d544513`) was reverted, because it [cut transfers that were making progress](bug-steady-downloads-are-reset.md).

**Found by** a model acting as tester, on an idle node with a limit of 512 MiB. A running client sent GETs from 2 to 14 s after the others had paused. One run each.

| Paused requests | What they held | Failed GETs before | With the reverted fix | With suspension |
| --- | --- | --- | --- | --- |
| 80 uploads of 1 MiB | The 64 MiB for buffers | 4 of 4 | 0 of 58 | 0 of 59 |
| 1,100 uploads of 1 KiB | The 1,024 request slots | 4 of 4 | 0 of 59 | 0 of 58 |
| 80 downloads of 8 MiB | The memory for transfers | 4 of 4 large ones | 1 of 38 | 0 of 43 |

**Cause.** A request keeps its share of each limit for 20 s without a byte of its body, and for a minute without progress of its response, whoever waits.

**Reverted fix.** Every 50 ms the endpoint checks the requests that wait for their clients, by `TCP_INFO`. For each request that waits for a limit, it resets the connection of one holder that has
been silent for 40 checks, the longest stalled first. An upload that is cut has not been applied, and SDKs retry it.

**Rejected.** Shorter timeouts would cut [slow downloads](bug-69-slow-download-cut.md) on an idle endpoint. Releasing only the request slot would leave the buffers, which were exhausted first.

**Fix.** The endpoint cannot tell a paused client from a slow one, so a wrong guess must be harmless. A request that has waited 0.1 s for 64 KiB, and holds a resource that is seven eighths used, is suspended:

- Large bodies pass through a buffer of 64 KiB, because a blocked read or write keeps its buffer alive. A timer can then free everything else.
- A download drops its chunks and keeps its layout, so it finishes on its version. An upload stores its partial block, or keeps up to 256 KiB. A temporary file would have added a disk that can fail, and may be memory.
- What remains counts against a budget of its own. Without room there the request keeps its slots, so memory stays bounded and nobody is cut.
- It continues without a timeout. A transfer takes no request slot until its body has ended, or queued transfers would hold them all.
- While a suspended request waits, a transfer gives up its slot after 0.5 s. Otherwise 64 long transfers would keep it waiting until its client gave up.

80 steady downloads at 30 kB/s all ran, and none was cut. Of 450 clients that started within 8 s and paused for up to 4 s between bursts, 23 got `SlowDown` at their start, the others got or stored the right bytes,
and no small GET failed. In an earlier run of that load, the node's peak resident memory was 407 MiB.

**Cost.** The copy and the smaller system calls slow one stream on loopback. These are medians of three alternating runs of `BenchmarkOperations` on 32 cores of an AMD EPYC.

| Operation | Before | After |
| --- | --- | --- |
| GET of 4 KiB | 0.58 ms | 0.56 ms |
| GET of 8 MiB | 851 MB/s | 720 MB/s |
| GET of 256 MiB | 1,241 MB/s, and 1,896 in one run | 1,171 MB/s |
| PUT of 8 MiB | 77 MB/s | 72 MB/s |
| PUT of 256 MiB | 477 MB/s | 397 MB/s |

A suspended download fetches its dropped chunks again, and a suspended upload has smaller blocks.

**Limits.** At 512 MiB, the budget holds about 800 paused downloads, or 64 unread responses of 1 MiB. The kernel keeps up to `tcp_wmem` for each paused download.

**Tests.** `TestIdleClientFinishesWhileAnotherRequestWaits`, `TestSuspendedRequestContinuesBesideALongTransfer`, `TestIdleClientKeepsItsSlotWithoutMemoryForSuspendedRequests`.
`TestFullSlotsReturnSlowDownAndAbortedUploadStoresNothing` fills a slot with a stalled upload, and so turns suspension off.
