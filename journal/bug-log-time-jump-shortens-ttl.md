# A jump of log time shortened the TTL of a restored object

- **Found by** a model acting as tester, with [the erased window](bug-log-time-jump-erases-window.md). After a jump of 40 s, a hold of 30 s that was 9 s old showed `0s left`.
  Restored from a snapshot, it got 1 ms and was deleted.
- **Cause.** Clients take the time that is left from log time. Only the deleting node knew of the jump, from its monotonic clock.
- **Fix.** Each roster member compares its log clock with its monotonic clock ten times a second, and adds a gain of 0.5 s or more to the object `.tierstore/admin/log-time-jumps`,
  unless that has an overlapping one. Every credential may read that object. `GetRemainingTTL`, `stat --snapshot`, `snapshot restore` and `backup` move the start of a TTL
  by the jumps after it. A backup stores the moved start, so its format is unchanged, and an incremental backup across a jump repeats the entries that have a TTL.
- **Second find,** by a model acting as tester. No node is a member without a quorum, so nobody recorded the jump if the returning site restored the quorum. A former member now records its gain too,
  as does a node after a long pause, at the latest position that the jump can have had. It may only have caught up, so it omits a gain if a jump is listed since it was last a member, or if
  2% of that time explains it as drift.
- **Rejected.**

  | Option | Objection |
  | --- | --- |
  | Derive the age from `.tierstore/admin/ages` | It is up to 10 s and 1/64 of the age behind, also without a jump |
  | Ask a node's `elapsedClock` | A new method needs a protocol version, and a node that has restarted since has only those ages |
  | Omit a jump only for TTLs that began after the restart | A node knows only the last restart. After two of them, a TTL from between would be shortened again |

- **Cost.** One more lookup in each `GetRemainingTTL`, backup and snapshot restore. A TTL from before the outage shows the outage as time that has not run,
  as it does when no node has kept running, although the deleter may count it.
- **Remains.** A call in the 0.1 s and one commit between a jump and its record still counts the jump. So do older clients, and any client while all members run an older release.
  A process that has not yet been a member cannot tell a jump from its own start, so a jump right at a second restart is not recorded (expected failure `TestJumpAtSecondRestartIsRecorded`).
  Pins and watch cursors expire early, with an error.
- **Tests.** `TestRemainingTTLOutlastsJumpOfLogTime`, `TestOnlyGainOfMemberIsJump`, `TestFormerMemberRecordsJump`, `TestReturningNodeDoesNotRepeatRecordedJump` and `TestJumpOfLogTimeShortensNoTTL`.
