# Locks that do not conflict starved whole sites

**Found by** a model acting as tester, on the real programs.

**How it showed.** Three processes in each site took shared locks on one file, or exclusive ones on different bytes. In 25 s site 0 got 315 to 387
locks and the others mostly 3 to 12. Their calls failed after 10 s on a healthy cluster.

**Cause.** Each grant and release was a compare-and-swap of the tables, repeated at once after a conflict. The mount nearest to the leader always won.

**Options.**

| Option | Verdict |
| --- | --- |
| One object for each session, so that writes commute | Mounts of earlier releases read and swap the shared tables, so those would have to be swapped as well |
| Keep released entries for a while, as a delegation of ranges | Every non-blocking call would need an inquiry, and new ranges would still starve |
| Turns in the queue, and one write for many calls | Chosen. It changes no format |

**Fix.**

- A mount that has lost a swap puts a turn into the file's queue, and nobody writes before an earlier turn (`filelock/turns.go`). The write removes the turn in the same commit.
  A turn is a waiter on a range that no lock has, so earlier releases ignore it.
- Equal locks of one mount share an entry, and a write adds entries for the mount's other grantable calls (`filelock/entries.go`). A call whose entry is in the tables that it has read writes nothing.
- A lock call applies other processes' closes but leaves their publication to them. Otherwise each call in the line would pay for one turn.

| Locks in 25 s, by site (one run, three shared cores) | Site 0 | Site 1 | Site 2 | Longest call |
| --- | --- | --- | --- | --- |
| `LOCK_SH` | 649 | 595 | 595 | 1.0 s |
| Exclusive bytes | 224 | 130 | 132 | 0.9 s |
| SQLite `SELECT` (147 in all before) | 221 | 245 | 192 | 1.6 s |

**Cost.** The writes still do not commute: a call waits for one commit of each other busy mount, so many dozens of mounts at one file can reach the timeout. A mount of an earlier release takes no turns.
A mount that dies with a turn delays the others for 1 s. Each publication also reads the queue.

**Tests.** `TestDistantMountGetsCompatibleLocksBesideBusyMount`, `TestEqualSharedLocksNeedOneTableWrite`.
