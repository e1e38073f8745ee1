# Acting on state that is not on the disk

Four faults had one cause: a node trusted memory or the page cache for what only the device can say.

## A term that is won twice (H29)

With asynchronous storage writes the Raft library sends `MsgVote` at once, and holds back only the candidate's own vote.
Five other votes elect it without that one. After a power loss it has the old term, wins the same one again from voters
that repeat their votes, and writes another entry at the same index and term. A scripted test had two voters apply
different entries.

| Option | Cost | Result |
| --- | --- | --- |
| Hold the received votes until the candidate's sync ends | None: the syncs overlap | Rejected by reasoning. The request names unsynced entries. A vote that waits for its own sync is addressed to whichever process runs then, so it can elect a restarted candidate that has lost them |
| Hold the requests until that sync ends | One more sync in each election | Chosen. The simulated failover and handover bounds hold unchanged |

100,000 seeds had missed it. It needs a slow disk on the candidate, a power loss within milliseconds of its election, the
loss of its first appends, and no other campaign before its return. The simulator delivered all packets of a crashed node,
and compared committed entries by index and term, which are equal here. Now a fault waits for the next election and cuts
the winner's power with its packets unsent, and a check fails on any term with two wins. Without the rule 5 of seeds 1 to
100 fail, and all 4 seeds of the scenario.

The other uses of unsynced state were read, and none was changed:

| Action before the sync | Why it is safe |
| --- | --- |
| A leader sends entries | It counts itself only after its sync, and never leads that term again |
| A follower answers a heartbeat of a new term | A read index needs only that it has not voted in a later one |
| A voter applies a revocation under an unsynced commit index | After a restart it grants nothing until it has a read index (H20) |
| A voter applies a change of voters | The commit index is in the log before any later entry of that voter |
| A report names an unsynced last entry | That only makes restarted voters refuse more candidates |
| A process sends a receipt | It belongs to one incarnation (H8) |
| A voter truncates its log or restores a snapshot | Both concern committed entries, and a crash returns the longer log |

Votes, append responses, durability notices and a disk's count of writes all follow their syncs.

## A frame whose sync failed

Linux marks the pages of a failed write clean and keeps them. The reopened log read the frame from there, its second sync
succeeded, and the frame was gone after the next mount. The tests use ext4 on a loop device whose backing store is full.

| Option | Result |
| --- | --- |
| Write the last frame again at each start | Not built. A bad sector or a full copy-on-write file system would then prevent every start |
| `POSIX_FADV_DONTNEED`, then read | It returned the synced bytes and a short read. It is only advice, and remains for file systems without `O_DIRECT` |
| Read with `O_DIRECT` | Chosen, but not enough by itself |

The wrong guess was that the failed range would read as zeros. ext4, with and without a journal, returns `EIO` for it until
the next mount. Since `EIO` from a read now discards the log, thin volumes that fill in all sites would have discarded nine
intact logs. So the writer truncates the segment after a failed write, and only errors of reads count as damage. A process
that dies between the failure and the truncation rebuilds, which is safe for one node.

Scrub and the check before a copy is dropped read with `O_DIRECT` for the same reason: they passed a pack that was damaged
on the device. Dropping its pages instead would have evicted hot packs. An executor's scrub still reads through Pebble's
cache and the page cache.

## An entry that cannot be applied (H32)

Executors and filters skipped a transaction that failed decoding or `Validate`. A stricter limit in a later release would
have dropped acknowledged writes at replay.

`CheckExecutable` now holds what execution needs, and may never become stricter. Coordinators check it before appending,
and `Validate` applies only at admission. Every released router validated before it submitted, so no version of the old
limits is kept. Decoding at the leader would also catch damage on the way there, but leaders have no time for it.

Only the executors stop, not the replica, so the voters go on and `status` can name the entry. The error is not
`ErrCorrupt`, which would make all six executors of a partition delete their stores.
