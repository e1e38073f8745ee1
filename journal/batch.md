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
