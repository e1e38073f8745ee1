# Keeping readers from stopping the cluster

All figures are from nine nodes on one busy 32-core machine. "Others" is a second client that puts and gets every 50 ms;
an undisturbed put takes about 45 ms. The figures before each change are those of the original reports unless a table says otherwise.

## Prefix conditions

Each condition scanned 30 s of journal and the whole window of unfinished tasks: 1,000 conditions after 300,000 writes
stalled all sites for 5.9 s. They now commit in 45 ms, and 10,000 in 63 ms.

| Option | Verdict |
| --- | --- |
| One pass over the journal for all conditions of a transaction | Many small transactions still pay a pass each |
| A hash table of directories | A prefix need not end in a slash |
| An index built at the first condition | Free for most workloads, but that entry pays for 30 s of writes, against I10 |
| Crit-bit trees with the last version in each node, one for each 4 s | Built. 1.0 µs to add a random key and 14 µs for a miss among 600,000; 3.8% of the executor's time in `BenchmarkApply/booking` |

The window had the same fault. Waiting for the head of the window would have been simplest, but runs concurrent `rmdir`
calls one exchange of verdicts at a time. Instead the same kind of tree finds the last unfinished writer under the prefix,
and the task waits until that one retires.

## Listings

64 listings of 10,000 keys caused evictions and stalls of 8-10 s. Every partition read the whole limit, a page had no
bound in bytes, nothing bounded the goroutines, and after 100 ms the router sent the same read to further replicas.

- A partition reads its share of the limit plus four standard deviations, and at most 384 bytes for each requested entry.
  The merge stops at the first incomplete page, and further rounds at the same snapshot fill the page.
- Every listing starts with a round of at most 256 entries. Only one that this does not complete queues as long. Classing
  by the limit would queue the listing of each small directory that a rename makes with a limit of 8,001.
- Long rounds use the bulk connections and are hedged after 700 ms.
- A listing decodes only the start of a record, not its extents.

These were measured together, not one by one: the 64 listings return 1,220 pages in 5 s, others' slowest put takes 64 ms,
and no node is evicted.

## Tombstones

256 callers listed a prefix whose 200,000 keys had just been deleted.

| Design | Listings in 4 s, tombstones in memory | In the store | Others' listings |
| --- | --- | --- | --- |
| The queues alone | 42 | 713 | not measured |
| A prefix whose listing took over 3 ms counts as long for a second (load average 120) | 28 | 1,524 | 27 of 90 failed |
| Remember the first live key of the prefix | 82,487 | 95,645 | none failed; 22 ms at most |

The second was a wrong guess, and was removed: it moved the work without reducing it. In the third, the journal says
whether a key has appeared before the remembered one. It covers tombstones at the start of a prefix, which queues and
recursive removals leave. Tombstones after a live key are still passed by each listing, without a lock and on at most
half of the processors. A flood of those can delay or reject other listings and `stat` calls of directories.

## Future snapshots

A read at a timestamp that the log never reaches stayed in the table of waiters, and 131,072 of them made every contended
read fail. The router now refuses a timestamp more than 5 s ahead. That alone is not enough, because an idle log reaches
no timestamp at all, so reads above the reported watermark also have their own limit of 16,384. After 200,000 such
listings no contended read failed.

## Other floods

Each ran for 4 s against nodes limited to 1 GiB, whose resident memory peaked at 805 MiB. Two runs.

| Flood | Bound | Others' slowest put |
| --- | --- | --- |
| 1,000 callers read 256 absent keys each | Reads of more than 16 keys share 512 lookups on a node | 93, 62 ms |
| 200 callers read 256 keys with 60 kB of attributes | The same, and attributes count toward a reply's size | 55, 55 ms |
| 1,000 callers ask for usage | Constant work already | 56, 140 ms |
| 12 callers scan | A scan copies only its prefix, and scans share a memory limit | 79, 95 ms |

A first run showed 451 ms for the first row. The probe then shared a process with the flood, and the delay went away
when it got its own.

## Status

`status` looked only at the roster lease. With every executor of one partition paused, 2ecec51 printed `Serving: yes`.
A process now reports a stall when no live peer has a ready executor for some partition, or when the stable timestamp
has stood below a known transaction for 3 s. The stall changes reports only: refusing requests on it would stop reads of
the healthy partitions. The simulator's liveness check includes it, so a stall that outlasts its cause fails a seed.
