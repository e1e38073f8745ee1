# Many small files in one transaction

`tar` creates each file exclusively and then closes it, which is two commits across the WAN, one after another.

| Unpacking 500 files of 3 kB in 10 directories | Seconds |
| --- | --- |
| Directly, one run | 51 |
| `tierstore batch`, three runs | 0.71, 0.74, 0.73 |

Nine nodes shared a 32-core machine at a load average near 60, with 20 to 40 ms between the sites. In single runs under
`batch`, `cp -a` of that tree took 1.3 s, `rsync -a` 1.0 s, and `rm -r` of three copies 1.2 s.

The command only wraps a `.txn` view, so it changes no promise. These were not built:

- **Pipelined commits under a delegation** would need no wrapper, but `close` would no longer mean durable.
- **A retry after a conflict** would run the command again on standard input that it has consumed, and commit a partial
  result. The exit status 75 leaves that to the caller.
- **A mount namespace** would bring absolute paths into the view, but needs privileges that containers lack.

## Directories of 20,000 files

`rm -r` of 20,000 files in a batch failed with `E2BIG`, and their `mv` with `EXDEV`, after which it copied for half an hour. A removal is two operations and
a move four, with the two conditions that a node adds, and a transaction had at most 32,768.

| Option | Status |
| --- | --- |
| Move a directory in several transactions | Not built. Every reader would have to understand a half-moved directory |
| Drop the conditions that the one on the prefix implies | Enough for the removal. A move still has 40,000 mutations, and the node's conditions also guard the blocks against compaction |
| Raise the limit for all transactions | Defragmentation keeps room for two extents for each operation, and would have none left |
| **Raise it to 100,000 for those that splice no content** | Chosen. The limits of size and cost are unchanged, and bound the executors' work: 20,000 moves take 4.5 of 8 MiB and 171 of 256 Mi |

Only the mount's client uses the higher limit, and nodes accept it after finalization.

The next failure was the age of a listing: its condition fails after 30 s, and `rm -r` of 1,000 directories took 64 s on a loaded machine. The commit now repeats each
listing that is over 10 s old, and moves its condition to the new timestamp if the page is the same.

A move of this size is one of the transactions that a busy cluster admits only about once in 45 s ([admission.md](admission.md)). A second one gets `EBUSY`. That was left as it is,
because `EXDEV` would make `mv` copy, and admitting it would take the latency objective from every other client.

On a busy machine, with 20-40 ms between the sites and files of 1,000 bytes (`scripts/large-trees.py MOUNT directories`, and the same calls by hand):

| 20,000 files | `mv`, s | `rm -r` in a batch, s |
| --- | --- | --- |
| In one directory | 1.2, 1.2, 1.4 | 26, 29 |
| In 1,000 directories | 1.7, 2.2, 2.8, 3.1, 6.7 | 64. Another run was stopped by the end of its time, after about a minute |

The removal is one lookup on a node for each file, and an `rmdir` with two listings and a `stat` for each directory, all in sequence. The view could take the
files' states from its listing instead; that was not built.

During one `mv` of 24,000 objects, with all nine nodes on 10 cores of their own, the slowest of the other sites' small commits took 0.38 s and the slowest read 0.16 s. With 8,000 objects those were 0.13 and 0.15 s.
On shared cores with a load average of 500, where nodes were being evicted, both took 5.7 s, and the rename had an unknown outcome and applied.
