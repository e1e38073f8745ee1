# A full S3 endpoint reset transfers that were making progress

**Found by** a model acting as tester, in the fix for [paused S3 clients](bug-paused-s3-clients-stop-endpoint.md) (`d544513`). The model that fixed it found the case of uploads.
80 clients ran for 25 s on room for 64, and started again 1 s after an error. One run each.

| Each client | Cut before `d544513` | With it | With it for buffered uploads only |
| --- | --- | --- | --- |
| Downloads at 30 kB/s | 0 | 200 | 0 |
| Downloads 8 MB at full speed, then 100 kB/s | Not run | 39 | 0 |
| Uploads 1 MiB at 100 kB/s in bursts of 256 KiB, with `memory_limit: 512MiB` | 0, and all 80 finish | 270, and 50 finish | 258, and 56 finish |

**Cause.** The endpoint took 2 s without a TCP segment for a paused client. A reader reopens its window only after it has freed a large part of its buffer, and a rate limiter sleeps between bursts.
Each client that was cut retried, and became the waiting request that cut the next.

**Fix.** `d544513` is reverted. The excess clients get `SlowDown`, and the admitted ones finish.

**Rejected.** Cutting only uploads of up to 1 MiB kept two of the three gains, but is the last column above. A grace that follows the size of the last burst assumes a minimum rate, and cuts the clients below it.
Sparing a client that has resumed once does not cover its first idle period, which looks the same as a pause.

**Cost.** Paused clients hold their slots and memory for 20 s or a minute again.

**Tests.** `TestIdleClientFinishesWhileAnotherRequestWaits`. `d544513` had turned its checks off in `TestFullSlotsReturnSlowDownAndAbortedUploadStoresNothing`, which then no longer covered the default behavior. That test is restored.
