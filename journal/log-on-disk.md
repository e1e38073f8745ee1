# Old log entries on the disk, and a third executor

## Problem

With a site down, 2+2 executors are exactly durable. Evicting one that was paused for a second started two full partition copies. If it was dead, the log
could not be truncated until the copy ended, and it was held in memory: 1 GiB lasts 4 s at the peak, and a copy takes up to 36 minutes
([bug 85](bug-85-log-fills-during-copy.md)). An executor that missed 256 MiB, a second at the peak, needed a copy too.

## Where old entries go

| Option | Assessment |
| --- | --- |
| Map the files, and point the entries at the mapping | No change for readers. But a page fault under the replica's lock delays heartbeats, an I/O error is a signal, and records share bytes with entries |
| A scratch file on every process | One mechanism. It doubles a voter's writes, 264 MB/s at the peak, exactly during a fault |
| **Voters read their write-ahead log; other processes write a second `wal.Log`** | Chosen. Non-voters have only their own slots. The format, checksums and reclaiming exist |

Above three quarters of the old limit, each heartbeat replaces the oldest committed entries by stubs of 23 bytes. `wal.Index` reads them back in extents of 1 MiB,
outside the lock. Four readers wait for that: executors, subscribers, Raft's appends and the adoption of a better log. A restart makes stubs after each segment.

- **A leaked stub is harmless.** It has no valid checksum or format version, so a peer refuses it and an executor stops.
- **Raft gets placeholders of the real length.** With stubs it would put a thousand messages of any size in flight. A window of my own would have blocked the empty append that recovers lost ones.
- **An empty batch's checksum sits where a stub has its marker,** so one in 256 would have been taken for a stub. I noticed that while merging, and it has a test.
- **A failed read must not report corruption.** The node would discard its write-ahead log, perhaps one of the last five, for a damaged scratch file. It restarts, and recovery decides.
- **An executor far behind marks no new batch** until it has caught up, or its marks would keep the entries in memory. One that has already marked is reopened if its backlog is full.

Writes are refused when the log exceeds the old limit and also one of these: the node's free disk space, one entry for each 2 KiB of `memory_limit`
(46 minutes of 4 ms batches at the default), or a voter's disk is full. Entries are kept for absent and lagging executors up to half of that. Nodes of the
previous release keep the whole log in memory, so both rules start with cluster version 5.

Cost: a non-voter that restarts asks for the log from its base, and that base is now older during a fault.

## When to copy

| Option | Result in the simulator |
| --- | --- |
| Wait 2 s, or 1 s, whenever a partition is not durable | No copy after a pause. Two existing scenarios failed, in which a partition cuts off several nodes and the copies came too late |
| **One executor that was evicted within the last second counts as working** | No copy after a pause of 1 s, with 4 or 9 metadata nodes in a site. Several at once are copied at once |

## The third executor

I first gave it to every site with dedicated voters, from nine metadata nodes. `TestWritesRecoverFromLossOfLeaderNearTheBandwidthLimit`, with 15, then failed: the busiest
voter sent 66 instead of 55 MB/s on links of 75, and after the loss of a leader completed 966 of 1,100 writes a second. Two voters must then send each byte three times
inside their site. The log on the disk already keeps such a cluster writing, so the third executor starts at 18 metadata nodes, where a copy is long and the log grows fastest.
Those clusters pay the same bandwidth, and need links sized for it. That threshold is a judgment, and was not measured.

## Shedding

An executor shed lookups only by its lag in receiving the log, and refused all at 2 s of lag in applying it. It now sheds by either. Lag counts only while
it has work to run: one stalled partition would otherwise make all those that await its verdicts shed too.

## On real processes

Twelve metadata nodes with `memory_limit` 128 MiB on four cores of a machine with a load average of 100 to 440. 480 puts of 12 KiB a second. A site is killed for 20 s,
and meanwhile a non-voter is paused for 1 s. No history had a violation.

| Binary | Partition copies | Log at about 20 s, MiB; in memory | Failed of 18,000 |
| --- | --- | --- | --- |
| This one, two runs | 0, 0 | 113, 120; 24 | 1,791, 793 |
| e1d72aa, one run | 41 | 18 | 1,084 |

In the two runs with a progress log, calls failed only after the site had returned, while it caught up or copied on the same four cores. This binary's failures were
`ErrOverloaded` in the run that I read. So a returning site still costs commits where processors are short. No run had a log of gigabytes, or the peak's rate.
