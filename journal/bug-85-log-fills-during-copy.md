# Bug 85: the log fills before the copies end

**Found by** reading the documented limits.

**Reproduced** on nine processes with `memory_limit` 256 MiB and 960 MB of inline values, on a busy machine. After a site and a node were
killed, 6 MB/s of writes filled the log in 8 s. Every write then failed with `ErrOverloaded` for 23 s, until two copies of 29 s had ended. Nothing was lost.

**Cause.** The three executors that remain of a partition do not satisfy I1, so the log is the only durable record of new writes. It is kept in memory, and has a limit.

| Option, none built | Assessment |
| --- | --- |
| Truncate on 2+1 executors | If the lost nodes return and the other site and node are lost before they catch up, acknowledged writes are gone. It trades I1 for availability |
| Copy faster while the log grows | It shortens the outage. A large enough partition still fills the log |
| Keep old entries only in the segments on disk | The fix. Feeds and Raft's storage must then read entries back, and a restart must not load them all |

**Test.** `TestWritesContinueDuringALongCopyAfterLossOfSiteAndNode` is expected to fail.

**Copying faster was then tried,** with a build whose source never pauses, on 730 MiB of inline values and five cores, one run each. The two copies took 3.4 and 3.5 s with the pauses, and 1.3 and 3.6 s
without. The log waits for the slower one, so that was not kept. Reading old entries back from disk was not built.

**Fixed** by [reading old entries from the disk](log-on-disk.md). The test is an ordinary one.
