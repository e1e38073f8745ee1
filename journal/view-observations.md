# What a transaction has shown is a condition

## Problem

Conditions were added at eight call sites, and four kinds of observation had none: times from `stat`, the size that the kernel reveals without a request (`FIONREAD`, a transfer that starts at the
end, the offset after an append), a directory's times, and a refused `mountfs` read.

## Decision

`observe` in the package `view` maps each call to what it reveals, and one function builds the conditions. Where the mount cannot see whether the caller uses something, it assumes so. `relaxed` keeps the former rules.

| Observation | Fix | Options that lost, by reasoning |
| --- | --- | --- |
| Size without a request | `open` for reading is a condition on the size | Reporting a larger size makes every transfer send a read, but makes `FIONREAD` wrong. A condition only on descriptors without a read misses a queue's header followed by a transfer from its end |
| Offset after an append | A condition on the size | See below |
| Times of a file | `stat` is a condition on the version | Failing `fstat` breaks `cat` and Java. Constant times break `make` and `cp -p` |
| Times of a directory | The commit reads them again, and adds the new condition `IfEntriesUnchanged` for the time until it applies | `IfPrefixUnchanged` from the `stat` fails after 30 s. From the commit, it starves beside a busy subtree; it is the fallback before finalization |
| Refused `mountfs` read | The record "if refused": the mount repeats the lookup and pins each name of the path | Failing the commit would stop a program that skips directories |

`IfEntriesUnchanged` is a prefix condition on a synthetic key that executors add to their change log with each change of an entry. It also ends two other bugs. A listing of the store's root no longer
sees the internal keys. And a view above 16,384 keys replaces the two absence conditions of each new file by one for its directory, so it can create 16,383 files instead of 8,191.

**Wrong guess.** The first version did not charge those keys to the task's budget, and `TestI10UnrelatedTransactionsFinishDuringAnExpensiveOne` failed.

## What cannot be told apart

These two programs send the same requests, because `GETATTR` does not say which fields its caller reads:

```
fd = open(seats); size = fstat(fd).st_size;  pread(fd, one seat); pwrite(...)
fd = open(seats); time = fstat(fd).st_mtime; pread(fd, one seat); pwrite(...)
```

The first is the booking example, and the manual and `TestTransactionConflicts` promise that it does not conflict with another seat. The second needs that conflict. The same holds for Python's `open`
(`fstat`, `isatty`) and a program that makes those two calls and uses the result. **The first version made every `fstat` a condition, and failed that test.** So the times of exactly one `fstat` after an `open` are
withdrawn when `isatty` or a partial read follows. Any other `fstat`, and every one in a strict view, is a condition. An error is possible here, at the price of that promise, so this is a choice and
not a limit of Linux.

Appends have two such pairs, because the kernel answers `lseek(SEEK_CUR)` itself:

```
write(fd, record)                              open(path, "ab").write(record)
write(fd, record); at = lseek(fd, 0, SEEK_CUR)  f = open(path, "ab"); at = f.tell(); f.write(record)
```

In each column the first program must not conflict with another append, and the second must. On the left, commuting appends are a documented result, so the offset is no condition outside strict views. On the
right, Python's `open` sends `SEEK_END`, whose answer is a condition today. Dropping it would add a wrong answer, so those appends still conflict.

| Attempt to get both | Result |
| --- | --- |
| **`FOPEN_NONSEEKABLE` on write-only appending descriptors** (commit e640017) | Python's appends commuted, and `tell` failed explicitly. But `pwrite` failed too, which the history checker uses. A tester (a model) also saw that Python writes a byte-order mark into the middle of a file that cannot seek. Reverted |
| The same, only for a process that has sent `SEEK_END` before | The same byte-order mark, and `tell` would work only once. By reasoning |
| Answering `SEEK_END` with the size after the mount's other open views | Correct, but each view then waits for the previous one's commit, which is the rate that conflicts give. By reasoning |
| Taking that `SEEK_END` as a condition only on whether the file is empty | Covers headers and byte-order marks, but makes a stored `tell` silently wrong. By reasoning |

## The default became strict

Both exceptions above let a default view commit a value that no order of the calls gives, and `ECANCELED` is a legal answer to both programs of each pair. So the exceptions are gone, with
the tracking of `isatty` and of partial reads. `relaxed` is the way to ask for the commuting behaviour.

| Option | Verdict |
| --- | --- |
| Show the view's own time, as a private copy would | The `fstat` comes before the read that tells the pairs apart, so `cp -p` and `tar` would get that time too |
| Give an appender the offset after the pending appends of the mount's other views, with a condition on that size | Right, and appends of one mount would commute, but only in the order of the writes. Other mounts still conflict. Not built |
| **Every `fstat` and every append is a condition** | Chosen |

The cost: default views that append to one log conflict, which the script `view_append_conflicts.py` reports, and so do those that patch one file through Python's `open`. The booking example now takes the size
from `lseek`, and its seats stay independent. The load generator calls neither `fstat` nor an append in a view, so its conditions are unchanged.

## Views beside a local in-place writer

Each view's lookup committed the writer's buffer, which failed the views that had read the previous version. Views now form cohorts: a commit waits up to 0.5 s for the views of the previous one, and all
that arrive meanwhile share it. With a write every millisecond, 100 of 100 views of four workers commit. Letting a view read the older version instead would hide a write that has returned.

## Shared memory after a process drops privileges

Checking the thread's user, groups and capabilities would take four system calls for each hit. The first fix gave a thread that can drop privileges only files that every user may read.
That cost root every hit on a volume with private modes, and failed two tests that rely on those. Such files are now stored under a name that older readers never look up, and a hit on one takes
one `capget`. Hits on public files, and those of unprivileged processes, take no call.

## Shells

A tester (a model) found that `batch -- sh -c ...` now failed beside any create in its directory: a shell calls `stat` on `.` and on `$PWD`, and bash on each directory above. A shell's `stat` of those is
therefore no condition, in any mode. At first that held for the shell's whole life, so `[ . -nt FILE ]` could commit an outdated time. Now it ends when the shell installs a signal handler: `strace` shows that bash installs
that of `SIGCHLD`, and dash that of `SIGINT`, between the check and the first command. Other shells get the condition. Counting the calls was rejected, because bash makes two to four, depending on `$PWD` and its own path. Dropping the condition whenever the view adds an entry to the directory
was rejected, because it would miss `stat -c %y d > d/report`.
