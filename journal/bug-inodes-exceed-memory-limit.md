# Cached inodes exceeded the mount's memory limit

After a `stat` of 1.1 million files, a mount with `--memory-limit 512MiB` was above its limit and used 3.5 cores while idle. The kernel
forgets an unused inode only when the host is short of memory. The mount keeps a node for each, so its live heap passed the collector's
limit, and every allocation started a collection.

| Option | Status |
| --- | --- |
| `FUSE_NOTIFY_PRUNE` of a random sample of idle nodes, above an eighth of the limit | Kept. The kernel drops only unreferenced entries, as it does under memory pressure, so no result changes |
| Raise the collector's limit by the nodes above that share | Kept for Linux before 6.18, and for nodes that are in use. It ends the spinning, not the growth |
| `FUSE_NOTIFY_INVAL_ENTRY` | Not built: it detaches a mount on the name, and takes the directory's lock |
| Prune the least recently used | Not built: a wrongly pruned name costs one lookup under the directory's lock |

Pruning follows additions rather than a timer, so a table that cannot shrink costs an idle mount nothing. With 1.5 million files the
mount now stays at 365-380 MiB, and uses 40 ms of CPU time in five idle seconds (one run).

`scripts/large-trees.py MOUNT walk` with the same limit, one run each:

| Files | Machine | Walk | Peak memory | CPU time in ten idle seconds |
| --- | --- | --- | --- | --- |
| 1 million | 10 cores, Linux 7.3 | 40 s | 387 MiB | 0.06-0.09 s |
| 10 million | 32 vCPUs, Linux 6.18 | Stopped unfinished after 287 s | 376 MiB | Not measured |
