# How a rewrite learns what others did

A rewrite commits at its close, so others may have changed the file since its truncation. Five known issues came from guessing what they
had done. The rules are now in `mount/openfile/ordering.go`, without I/O.

## Deleted

| Mechanism | What it guessed | Replaced by |
| --- | --- | --- |
| `Client.HasPrefix`, and a read of the old content or layout at every truncating open | That the old bytes plus a tail are appends. "1" overwritten by "10" left a tail | `ContentHistory.OverwriteVersion` |
| A scan for 512 leading zeros | That a tail is a write after a hole | The same |
| No appends to an empty file | That new bytes are a write at offset 0 | The same |
| The other writer's ctime against the truncation's wall time | Which came first | The rewrite's own age, and a barrier in log time |
| Counted idle intervals, and `wchan` of every thread of the writer | That the writer was idle | The time of the last write |
| Newlines at the ends of writes | That a file is a log | The rate of writes |
| Readers that share an uncommitted rewrite after their wait | | The reader's open commits it |

## Two rewrites

A local disk keeps the rewrite that wrote last. Take these runs, with R and X in different sites and 0.2 ms between the steps:

1. R opens, R writes, X opens, X writes, X closes, R closes. A local disk keeps X.
2. X opens, X writes, R opens, R writes, X closes, R closes. A local disk keeps R.

No message crosses the WAN before X's close, so both mounts and the log see the same in both. Only wall clocks could tell them apart.

| Option | Verdict |
| --- | --- |
| The last close wins | Wrong in run 1. That was the known issue, for 1.5 s |
| Acknowledge R and keep X, if X did not read the old content | Wrong in run 2, and worse: R was the last to open, to write and to close |
| Order the last writes by wall clocks | Right on one machine, and loses an acknowledged write when a clock is off |
| Look the record up after each write | A round trip for each put, and a read of a key that is being written waits for that write |
| **`ESTALE` in both runs** | Chosen |

R is refused if X's version is later than R's last write in log time. A transaction without changes supplies the log time, and only a
rewrite that is about to be refused sends one. The estimate errs toward refusing, because the sites' log clocks differ by up to half a round trip.

The first version also refused run 2 where it can be told from run 1, which failed a program that writes through two descriptors and closes them in
order. A mount now remembers when its own latest rewrite of a file was written, and a record says how long before its commit it was written.

Refusing whenever a whole commit fits between the last write and the close fails ordinary concurrent writers, because a busy host
deschedules them there. Those are true instances of run 1, so no observation can separate them. With four clusters on four cores, at a load average of 25 to 60:

| Rule | Runs of `TestConcurrentReplacementsNeverTear` with an `ESTALE` |
| --- | --- |
| Idle for 20 ms, and no newer rewrite arrives during the barrier | 1 of 48 |
| 0.25 s instead, if the mount's shortest commit took under 20 ms | 1 of 16. Probably no commit was that fast under this load |
| Also 1 s for a file whose commits have collided within 10 s | 0 of 60 |

So the last close still wins in those two cases, and that stays a known issue.

A wrong guess: three quarters of the mount's shortest commit seemed a safe lower bound for any commit. With one or two samples on a busy
host it was not, and 7 of 48 runs erased a write in place. It now needs 16 samples, and otherwise assumes 1 ms.

## A truncation without content

A shell's `>` commits one, and so does a lock call after `open` with mode "w". If another rewrite came in between, a local disk has that
content, and the truncation can be ordered before it. That is linearizable only if the other writer did not read the old content, which an
earlier attempt had overlooked (bug-07-deferred-truncation.md). A mount now marks its mutations as unconditional, and the record keeps the last version at
which such a mutation set every byte.

- The first version derived the mark from the transaction's conditions. A replica that is no voter has only the conditions of its own slots, so
  replicas diverged. The simulator found it within minutes.
- It also marked only puts. A shell's output is a patch, and 7 of 48 loaded runs of `TestConcurrentShellRedirectionsSucceed` failed.
- The Go client and S3 do not mark their puts, which would add about 12 bytes to each record. A truncation that meets one still gets `ESTALE`.
- If the other rewrite wrote before the truncation and closed after it, a local disk ends empty. So does the mount if the other was its own, or was
  written over about a round trip earlier. The first version ignored that, and a tester (a model) showed a lost truncation. Within a round trip the mount keeps that
  rewrite: these are runs 1 and 2 again, and `ESTALE` would fail every shell's `>` that meets a rewrite. This stays a known issue.

## Logs and partial files

A block-buffered log and a slow export send the same requests: `O_TRUNC`, and then 4 KiB now and then. A local disk shows both as they grow. Hiding
the log is a wrong answer, and showing the export is not, so both commit 10 s after their first write. Empty, random and bulk rewrites stay private, as before.

A shell's `>` shows an empty file, as on a local disk (`TestShellRedirectionEmptiesFileAsOnLocalDisk`). The shell's close of the original descriptor is the same
request as the last close of `: > file`, which must commit. The script `replacement_committed_in_the_middle` expects the old content, and keeps failing in that variant.

`fsync` of a directory commits its new files. Committing only the names would need a second kind of pending file, and a local disk shows the content too.

## Until an upgrade is finalized

The record has no history then, so growth of the same generation gives `ESTALE`, although the previous release kept appends. Committing the truncation of such
a file at once would avoid the error, and would silently make its rewrites visible in part. It was rejected.
