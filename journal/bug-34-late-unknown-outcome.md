# A write with an unknown outcome applied after a final read

**Found by** the core, history and client testers (models): `unknown_outcome_applies_after_read`,
`unknown_outcome_applies_after_disk_stall` and `unknown_outcome_applies_late`.

**Symptom.** More than 20 s after `ErrUnknownOutcome` a key read `free`, and later `sold`.

**Causes.**

1. The deadline (15 s) bounds the timestamp of a transaction's batch. The batch can commit any time later, from the log of a
   leader that was cut off or behind a stalled stream, and reads ignored it meanwhile.
2. After a restart of all replicas, log time resumed from the last batch. A storage node that had stayed up adopted the lower
   time, and accepted a delayed request whose deadline had passed.
3. With two sites killed, the third can still hold a write that it is forwarding to a leader. The two resume log time from their last batch and serve
   reads. A forward has no log time and needs no handshake, so it could arrive before the third site's clock did, and apply. This was a lead of the
   core tester, and `TestReadIsFinalAfterTwoSitesRestart` showed it in 2 of 8 seeds. It was not shown on real processes.

**Fixes.**

1. A process answers reads only while they cover every batch older than 4 s that can still commit (`lease_finality.go`). For
   each stream the evidence is a committed batch, or the heartbeat reports: a quorum is still in the term of the last committed
   entry, and the leader has appended nothing that this process lacks. An idle cluster therefore still appends nothing.
2. Routers send their log time with each heartbeat, and a replica adopts a later one before it answers. A delayed request can
   survive only in a process that stayed up, or in a connection to one, and that process's clock no longer goes back.
3. A replica drops the forwards of a node until it has adopted that node's log time. The sender resends them.

**Tests.** `TestReadIsFinalAfterThreeWayPartition`, `TestReadIsFinalWhileStreamIsStalled`,
`TestIdleClusterServesReadsWithoutNewBatches`, `TestFinalityIsWithinDocumentedTime` and `TestLogTimeSurvivesRestartOfAllReplicas`.

**Cost.** While a stream has had no leader, or has delivered nothing, for 4 s, all reads fail with `ErrUnavailable`. Before, reads
of other keys continued.

**Rejected by reasoning.** Requiring a recent committed batch alone needs batches in an idle cluster, and refuses reads whenever
all disks stall. Advancing log time by 30 s at each cold start turns every commit in flight into an unknown outcome, and is too
little after an idle minute.
