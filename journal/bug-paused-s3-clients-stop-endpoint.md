# A few paused S3 clients stopped the endpoint

**Found by** a model acting as tester, on an idle node with a limit of 512 MiB. A running client sent GETs from 2 to 14 s after the others had paused. One run each.

| Paused requests | What they held | Failed GETs before | After |
| --- | --- | --- | --- |
| 80 uploads of 1 MiB | The 64 MiB for buffers | 4 of 4 | 0 of 58 |
| 1,100 uploads of 1 KiB | The 1,024 request slots | 4 of 4 | 0 of 59 |
| 80 downloads of 8 MiB | The memory for transfers | 4 of 4 large ones | 1 of 38 |

**Cause.** A request kept its share of each limit for 20 s without a byte of its body, and for a minute without progress of its response, whoever waited.

**Fix.** Every 50 ms the endpoint checks the requests that wait for their clients, by `TCP_INFO`. For each request that waits for a limit, it resets the connection of one holder that has
been silent for 40 checks, the longest stalled first. An upload that is cut has not been applied, and SDKs retry it.

**Rejected.** Shorter timeouts would cut [slow downloads](bug-69-slow-download-cut.md) on an idle endpoint. Releasing only the request slot would leave the buffers, which were exhausted first.

**Cost.** On a full endpoint, a download whose TCP window stays closed for 2 s may be cut. Each request takes a mutex twice more.

**Remains.** Others wait for the first 2 s, and again when a paused request that was queued gets the slot. That is the probable cause of the one failure. A client that sends a byte every second keeps its slot.

**Tests.** `TestStalledClientYieldsToAWaitingRequest` and `TestStalledClientStaysWhileNoRequestWaits`. `TestFullSlotsReturnSlowDownAndAbortedUploadStoresNothing` fills the slots with a stalled upload, so it turns these checks off.
