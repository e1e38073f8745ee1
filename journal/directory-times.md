# Directory times

## Problem

A directory's mtime was that of its marker, which no create touches. Programs use it to skip a listing: with mounts in
two sites, Python did not find a new module, a Maildir looked empty, and `git status` with the untracked cache said clean.

The time must change with every added, removed or renamed entry and never go back. Creates must not conflict, and the
markers of ancestors must stay cacheable.

## Where the time lives

Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Write the marker in each create | One partition decides every create, and each one invalidates the binding that all path lookups use |
| Take the newest time in a listing | Linear in the directory, and blind to removals |
| Tell the marker's partition, outside the marker | It does not take part in deletes, and cannot tell a create from an overwrite without a larger verdict |
| Each partition keeps the changes of its own keys, and `stat` asks all | Chosen. A write sends nothing more and reads nothing more |

## Which time

| Rule | Fault |
| --- | --- |
| The wall time of the last change | Goes back when a writer's clock is behind |
| The largest wall time | Does not change when a writer's clock is behind, which is the original bug |
| The largest wall time plus a count of changes | Both halves of a split inherit the count, so the two layouts disagree while both serve |
| 7/8 of the last version's log time, plus the largest offset of a wall time from that | Chosen |

The chosen rule is two maxima, so merging is idempotent, and that removed most of the machinery. A split copies the
records whole to both halves. A checkpoint stores what is applied, even above its own timestamp, because a replay merges
the same changes again; so there is no version history. Execution merges in memory, and only the checkpoint reads the store.

With a factor of 1, log time that runs slightly fast would carry a long-lived directory into the future. With 1/1000, a
file closed seconds after its last write would move the time by milliseconds, which git, comparing whole seconds, can
miss. At 7/8 a clock that was a minute ahead is forgotten after eight minutes.

An explicit `utimes` is a version and a value, and holds until a later change. It is taken from the mutation's mask, not
from a difference between records: rsync sets the same value again after each transfer.

## What was easy to miss

- **Renames copy the marker,** whose stored time is old. The mount reads the times of all moved directories, 256 to a
  request, and sets them explicitly. The rename's prefix condition guards that read.
- **An upgrade.** Replicas replay different lengths of the old log, and would disagree. Old entries record nothing.
- **Removed directories** would leave a record in every partition. Only the marker's partition sees the removal, and
  `rm -r` deletes the marker before the entries. Dropping records locally would make replicas disagree about a later
  directory of that name. So that partition indexes removed markers, and every 30 s deletes the times of the empty ones
  through the log, 128 to a transaction.
- **A removed working directory** fell back to its marker's time. The differential test found it. The mount keeps the
  times in the inode.
- **A new file commits at `close`.** Until then its own mount adds its creation time. If it is unlinked before any
  commit, that mount keeps the time of the unlink in the directory's inode.

## Cost

Nine nodes and three partitions on one 32-core machine at a load average of 45; medians of three alternating runs from Python.

| Through the mount | 2ecec51 | With times |
| --- | --- | --- |
| Create and close | 42.9, 40.6, 40.8 ms | 42.8, 43.1, 41.8 ms |
| `stat` of a file in the directory | 111, 109, 104 µs | 115, 111, 103 µs |
| `stat` of an idle directory | 75, 64, 62 µs | 1,113, 1,061, 995 µs |
| `stat` of a directory with 16 writers in another site | 0.3-0.4 ms | 17-22 ms |
| `stat` of that directory's parent | 0.3-0.4 ms | 1.1-1.4 ms |

A busy directory costs half a round trip, as a read of a key that is being written does. Its parent does not: a pending
create of a parent that already exists is ignored. In a profile of `BenchmarkApply/booking`, times take 1.0% of the
executor's processor time; alternating runs could not resolve that (48-58 µs with them, 47-57 µs without).

Not built: a lease on the times, which would let a repeated `stat` of an idle directory stay in the mount.
