# A delayed PUT set `Last-Modified` back

- **Found by:** the operations tester (a model). Script: `s3_delayed_put_sets_last_modified_back`.
- **Symptom:** A PUT that waited out a partition of 4 s replaced a newer object with an older time, and `If-Modified-Since` gave 304 for it.
- **Cause:** The writer chooses the time before its commit.
- **Fix:** After a commit that took a second or more, the resolution of `Last-Modified`, the endpoint gives the object the current time before
  it answers. That commit has a condition on the version, so it cannot be late itself, and keeps the ETag.
- **Rejected:** A condition on the version in every PUT, which would limit a key to one write per commit latency and fail plain PUTs with 409.
  Answering 304 only to an exact date, which breaks clients that send their own time.
- **Test:** `TestDelayedPutHasTheTimeOfItsCommit`.
- **Cost:** A read and a second, small commit for each slow write, also under overload.
- **Not solved:** A delayed write of the Go client or a mount, an S3 write with an unknown outcome or whose second commit fails, and a read between
  the two commits. That needs an execution rule that raises the time, and so a new cluster version. It would also break the documented
  `Transaction.WallTime`, on which ETags and mounts rely. `TestDelayedWriteOfOtherInterfaceHasTheTimeOfItsCommit` is expected to fail.

## The 304 after a delayed write of another interface

The history tester (a model) showed it with the Go client, in `s3_delayed_write_answers_not_modified`. A GET now estimates the time of the commit
from the version's age in log time. If that is a second or more after `Last-Modified`, a date between the two gets 200
(`TestDelayedWriteIsModifiedSinceADateBeforeItsCommit`). Only dates within 20 s after `Last-Modified` are affected. The estimate drifts with
the log's clock, which can give an old object a needless 200, or the 304 again. `Last-Modified` itself still goes back.

## Fixed in cluster version 5

The leader of a stream stamps each batch with its wall clock, and a record stores by how many seconds that exceeds its `ChangeTime`. `Last-Modified`
includes the delay. `ChangeTime` itself stays the writer's, so ETags and mounts are unaffected. The two approximations above remain only for a cluster that is not finalized.

| Option | Result |
| --- | --- |
| At least the time of the replaced version | Not enough alone: both versions then have one second, so a cache gets 304, and a delete forgets it. It is kept as a second rule, within 60 s, for leaders whose clocks differ |
| Derive the delay from the transaction's deadline | Rejected: a retry has a new deadline and the old `WallTime`, and the client's estimate of log time has its own error |
| A time in every record | Rejected: the field costs every object. Whole seconds are needed only by a commit that crosses one |
| **Chosen:** the wall time in the batch's preamble | It was the first transaction's, as a base for deltas. With the leader's the format is the same, so older executors read it |

- **Tests:** `TestDelayedWriteOfOtherInterfaceHasTheTimeOfItsCommit`, `TestCommitSecondNeverPrecedesItsCommitOrTheReplacedVersion`, `TestLastModifiedHasTheClockOfTheLeader`.
- **Cost:** `CopyObject` reads its result once, because its response has the time.
