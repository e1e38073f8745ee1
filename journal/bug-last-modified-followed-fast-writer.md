# One writer with a fast clock made S3 answer 304 for a replaced object

- **Found by** a model acting as tester. After a write with a clock 20 s or 5 minutes ahead, `Last-Modified` of the next versions stood still or went back.
- **Cause.** The commit second was the later of the clock of the leader and the ctime, which the writer chooses.
- **Fix.** From cluster version 6 on, a record also stores by how much its ctime is ahead, so the second is that of the leader. The ctime still counts if the leader is behind the replaced version, because one slow leader would otherwise cause the same fault.
- **Cost.** A field of about 3 bytes in such records.
- **Test.** `TestCommitSecondIgnoresFastClockOfWriter`.
