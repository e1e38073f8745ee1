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
- **Third find.** A process that had not been a member could not tell a jump from its own start, so a jump at a second restart was not recorded. Its clock cannot tell, but the roster can:
  a gain beyond the last batch is real time only if a process has kept running that was a member at the gain. The replica keeps the gains before its first lease, and drops them at a packet of such a process.
  The expiry service records the others. This is the deleter's rule too, which counts only time that a member has measured.
  The first version took the roster from the process's own map. A wiped node has none yet, and recorded its absence as a jump. The version of the sender's map counts too.
  A model acting as tester then had a node adopt the clock of a sibling in a cut-off site, while all members were restarted in turn. So a gain is also dropped once the log turns out to have a batch inside it.
  A gain without one, at most 10 s while anything can expire, is still recorded in that case, and a TTL then shows that much more than is left.
- **Rejected.**

  | Option | Objection |
  | --- | --- |
  | Derive the age from `.tierstore/admin/ages` | It is up to 10 s and 1/64 of the age behind, also without a jump |
  | Ask a node's `elapsedClock` | A new method needs a protocol version, and a node that has restarted since has only those ages |
  | Omit a jump only for TTLs that began after the restart | A node knows only the last restart. After two of them, a TTL from between would be shortened again |
  | The leader records the part of the gap between two batches that it has not measured | A restarted leader would record an outage that the other members have measured, and up to 10 s at each handover in an idle cluster |
  | Rewrite the list every second, and count no time after its last write | It closes the remaining 0.1 s, but costs a commit each second, and TTLs appear to stop while disks are full or the quorum is lost |

- **Cost.** One more lookup in each `GetRemainingTTL`, backup and snapshot restore. A TTL from before the outage shows the outage as time that has not run,
  as it does when no node has kept running, although the deleter may count it.
- **Remains.** A call in the 0.1 s and one commit between a jump and its record still counts the jump. So do older clients, and any client while all members run an older release.
  So does every later call if all nodes that saw the jump crash before that commit. Closing both needs the jump in the header of the first batch after it, which is a new protocol version
  (expected failure `TestJumpShortensNoTTLBeforeItIsRecorded`).
  Pins and watch cursors expire early, with an error.
- **Tests.** `TestRemainingTTLOutlastsJumpOfLogTime`, `TestOnlyGainOfMemberIsJump`, `TestFormerMemberRecordsJump`, `TestReturningNodeDoesNotRepeatRecordedJump`,
  `TestGainAtStartIsJumpUnlessMemberHasKeptRunning`, `TestJumpAtSecondRestartIsRecorded` and `TestJumpOfLogTimeShortensNoTTL`.
