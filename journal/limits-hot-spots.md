# Hot spots and growth

A model acting as tester ran these cases on 6af3a96. Each used `tierstore dev up --memory-limit 512MiB --disk-cache 32MiB`: nine nodes, with round trips of 20, 30 and 40 ms, on four cores.
Up to four such clusters and other tests shared those cores, so rates and latencies show only whether something collapses. Each figure is from one run unless it says otherwise.
The loads were closed loops, and a probe beside them wrote and read an unrelated key every 20 ms. Only the soak and the holders checked the content of their reads.

## Bugs

| Case | Before | After | Control |
| --- | --- | --- | --- |
| [Large transactions stay in memory](bug-large-transactions-stay-in-memory.md): a burst of 3,000 small writers, then 250 transactions of 10,000 deletes. Peak of the largest node | 677 MiB, 131 s | 253 MiB, 50 s | 232 MiB, 50 s without the burst |
| The same bug: `rm -r` of a million files after a burst. Live heap of one node afterwards | 304 MB; 232 s, 3 elections, 3 evictions | 77 MB; 96 s, none, on quieter cores and with empty block caches | |
| [Nodes repeat defragmentation](bug-nodes-repeat-defragmentation.md): 0.7 MiB of random writes in a sparse file of 64 MiB. One copy of the blocks | 431 to 592 MiB in five runs | 134 to 228 MiB in six | 136 and 137 MiB through one node |
| [Move records accumulate](bug-directory-move-records-accumulate.md): 1,000 renamed directories, then `rm -r`. Records left | 682 after 150 s | 0 | 0 after removal by direct calls |

## Soak

Six threads used three mounts for 31 minutes: creates, reads, rewrites, appends, patches, renames, unlinks of closed and open files, listings, locks, views, attributes and lookups of absent names,
on files of 100 bytes to 2 MiB. Every read was compared with a model. All 50,706 operations succeeded with the right content, and `fsck` found no damaged or missing block. About 25 MB were live at the end.

| Minute | 5 | 10 | 20 | 31 |
| --- | --- | --- | --- | --- |
| One mount: MiB, descriptors | 204, 35 | 190, 36 | 249, 35 | 263, 35 |
| One node: MiB, descriptors | 254, 217 | 277, 199 | 324, 212 | 356, 220 |
| All nodes: MiB of blocks, of metadata | 279, 232 | 345, 326 | 372, 328 | 365, 334 |

Disk use and descriptors were level from the tenth minute. Resident memory still rose by about 3 MiB a minute. A node's live heap was 88 MB at the end, of which the block cache had 32 MB of its 128 MiB,
and no other item exceeded 16 MB. That suggests a filling cache and no leak, but only a longer run would show it. While the other cases saturated the cores, nine evictions occurred, and one step of several calls took 27 s.

A second soak ran `all-operations.yaml` without its faults through three mounts at `00d2e14`, at 250 operations/s for 32 minutes, with nodes of 256 MiB and mounts of 512. The keys grew from 5,500 to 60,000.
Of 480,000 operations two failed, with conflicts that outlasted their timeout. The checker found no violation. Other tests saturated its cores in the first six minutes, and the whole run had six evictions.

| Minute | 6 | 16 | 26 | 31 |
| --- | --- | --- | --- | --- |
| One node: resident MiB, live heap in MB, descriptors | 235, 87, 142 | 242, 105, 134 | 246, not read, 148 | 250, 126, 152 |
| Three mounts: resident MiB | 179 to 213 | 229 to 277 | 290 to 326 | 280 to 350 |

Every process stayed under its limit, and the mounts' descriptors were constant. **Neither had levelled off.** The node's growth was mostly received payloads that it retains and the executors' tables. No heap profile of a mount was taken.

## Traffic

| Case | Method | Result |
| --- | --- | --- |
| 600 holders of one key | 12 processes with 50 Go clients each read it with `IsShared` and `GetCached` ten times a second, beside one writer. Three processes were paused five times for 3 s. A shared counter gave each read the newest version that anyone had seen | No stale answer and no error. During the pauses 11 to 13 writes a second, with a median of 74 to 83 ms and at most 280 ms |
| Their start | All 600 connected within about 10 s | **Writes stalled for 7 s, and two healthy nodes were evicted.** Beside three other clusters, calls failed for 40 s. The handshakes take the processors |
| One hot key | 100 to 1,000 writers in three sites, for 25 s | No error. Each second: 190 to 510 puts of 30 kB, 1,900 to 5,400 appends or 360 to 1,250 patches of 100 bytes, or 2,300 to 4,200 additions. Six evictions on saturated cores |
| One hot directory | 1,000 Go writers that create; 900 direct callers that create and remove | No error. 3,600 to 5,900 creates a second; 600 to 940 of each |
| Renames | 1,000 Go writers; 900 direct callers that replace their own file; 300 that replace one file | No error. 5,000, 1,650 to 2,030, and 1,250 a second. Ordinary calls in that directory took up to 1.7 s |
| Their move records | Counted afterwards | All 80,671 were gone 16 minutes later |
| Large beside small | 16 readers and 2 writers of 64 MiB objects, at about 550 MiB/s | No error or eviction. Small reads on the same client: median 9 ms, at most 197 ms. Small commits: median 80 ms, at most 760 ms |
| Walk | `find -printf %s` of 1,052,000 files by eight processes, in 776 s | The mount peaked at 387 MiB with about 130,000 inodes, and then used under 0.5% of a core |
| Pauses in one site | Its three nodes were paused in turn, beside the probe alone | 2 s of every 5 s: commits took at most 232 ms. 1.5 s of every 2.9 s: **one commit took 0.9 to 1.0 s** in three of four runs, two of them beside appends. [It is fixed](bug-voter-in-probation-waits-for-paused-sibling.md) |

## Deleted space

| Case | Result |
| --- | --- |
| Disks out of inodes (ext4 with `-T largefile`), `rm -r` right after the uploads | Writes returned between 439 and 459 s. That is the uploads' 5 minutes and up to two collections, as documented. An earlier look had ended after 332 s |
| 2.1 GB of block files of deleted and replaced objects | None was left 8 minutes after the deletes |
| Garbage of the hot key | 3,570 MB fell to 786 MB within 5 minutes |
| Metadata of a million deleted files | **Each node still had about 115 MB 12 minutes later,** 49 MB of log and 74 MB of stores in one. The stores keep an hour of events; what else they held was not examined |

## Earlier reproductions

Of 34 scripts on the core, the storage and the limits, 31 passed. `changed_ctime_blocks_restart` shows its known issue. `raft_term_reuse` no longer reaches its trigger.
At `00d2e14` the same 31 pass. `client_collapses_on_full_windows` needs eight cores, and [failed](bug-client-collapses-on-full-windows.md#the-second-fix-a-saturated-client-has-no-queue).

## Leads

- A pass of the nodes' cleanup deletes 2,000 internal objects for each commit, in series, and concurrent passes conflict. By estimate it falls behind above 20,000 renames of distinct files or S3 receipts a second.
- Every mount that has unlinked a file lists the whole area of removed files, and conflicts with the others' deletes. That was tried with only three mounts.
- `mergedLog.takeChanges` and `consensus.takeOutput` reuse their slices without clearing them, so each may keep the entries of its largest burst. No heap profile showed them.
