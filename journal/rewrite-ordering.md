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

No message crosses the WAN before X's close, so both mounts and the log see the same in both. Only clocks could tell them apart.

| Option | Verdict |
| --- | --- |
| The last close wins | Wrong in run 1. That was the known issue, for 1.5 s |
| Acknowledge R and keep X, if X did not read the old content | Wrong in run 2, and worse: R was the last to open, to write and to close |
| Order the last writes by wall clocks | Right on one machine, and loses an acknowledged write when a clock is off |
| Look the record up after each write | A round trip for each put, and a read of a key that is being written waits for that write |
| Let each write to a contended file wait for a barrier | Exact, but it doubles the latency of puts to hot files, and the first collision is still undecided |
| **Order the last writes by the monotonic clock, if both writers have the same one** | Chosen for one host |
| **`ESTALE` in both runs** | Chosen otherwise |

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

Those two allowances lost data silently, and depended on the load. They are deleted.

### A shared clock

A mount's mutation carries CLOCK_BOOTTIME of its last write and an ID of that clock, about 16 more bytes in the record. If R has the same ID, it knows
the order: it replaces an earlier X, and commits only its attributes beside a later one. That is linearizable, because X is marked as not having read the old content.
The ID covers the boot ID and the wall time of the boot in milliseconds, since time namespaces and clones of a virtual machine share a boot ID. A step of the wall clock changes
the ID, which can only cause a refusal. A rewrite with holes carries no time, because R's bytes would show through them on a local disk.

On two hosts R replaces X only if log time proves that X wrote first, or if R was idle for less than any commit takes, so that the two closes overlap.
The margin of half a round trip in that proof assumed distant sites, and was unsound in a fast cluster. It is now half of the same bound.
Two more silent cases came out of the review (by a model): a lock call kept a rewrite that was written before the truncation, and a third writer's commit during the
barrier excused erasing a later rewrite. Before those two fixes, with four clusters on four cores at a load average of 60 to 130, these calls got `ESTALE`:

| Workload | One host | Two hosts, commits without delay | Two hosts, 20 ms |
| --- | --- | --- | --- |
| Four writers rewrite one file in a loop | 0 of 1,600 | 42 of 800 | 8 of 800 |
| Two shells redirect to one file in a loop | 0 of 1,600 | 8 of 400 | 4 of 400 |

Not built: a proof in log time that X wrote later, which would turn some of these errors into successes. It needs a lower bound for
the log time of X's write, and a mount learns log time only from commits.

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
- If the other rewrite wrote before the truncation and closed after it, a local disk ends empty. The first version ignored that, and a tester (a model) showed a lost
  truncation. The second still kept the other rewrite wherever the order was unknown, which turned the previous release's error into a silent wrong answer. These are
  runs 1 and 2 again, so the same rules apply. A shell closes microseconds after its open, and rarely meets the error.

## Logs and partial files

A block-buffered log and a slow export send the same requests: `O_TRUNC`, and then 4 KiB now and then. A local disk shows both as they grow. Hiding
the log is a wrong answer, and showing the export is not, so both commit 10 s after their first write. Empty, random and bulk rewrites stay private, as before.

A shell's `>` shows an empty file, as on a local disk (`TestShellRedirectionEmptiesFileAsOnLocalDisk`). The shell's close of the original descriptor is the same
request as the last close of `: > file`, which must commit. The script `replacement_committed_in_the_middle` expects the old content, and keeps failing in that variant.

`fsync` of a directory commits its new files. Committing only the names would need a second kind of pending file, and a local disk shows the content too.

## Until an upgrade is finalized

The record has no history then, so growth of the same generation gives `ESTALE`, although the previous release kept appends. Committing the truncation of such
a file at once would avoid the error, and would silently make its rewrites visible in part. It was rejected.
