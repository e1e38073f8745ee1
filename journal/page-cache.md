# Transfers, mappings and the kernel's page cache

The mount opened every file with direct I/O and assumed that the kernel then caches nothing. But `fuse_splice_read` calls `filemap_splice_read` even so. `sendfile`, `splice` and `copy_file_range` on an open descriptor returned old bytes indefinitely, and nginx said that a sold seat was free in a cut-off site.

The runs below are on Linux 7.3, with nine nodes on a shared 32-core VM at a load average of 10 to 100. Trust the counts more than the times. The sources read were `fs/fuse/file.c` of a late 6.x kernel, a current `fs/fuse/notify.c` and recent patches. The exact tree was not available, so the rest comes from experiments.

## Options

| Option | Verdict |
| --- | --- |
| Drop pages at the end of their lease | Stale while the mount is stopped. Kept as the second line |
| Renew the lease while pages are cached | Hits are invisible, so every mapped library would cost 50 to 100 reads a second. Not built |
| Use each page once: start the invalidation before the reply, so that it waits in the kernel | One request per 4 KiB, a livelock for page faults, and a killed worker cannot exit while it waits. Not built |
| **Set `O_DIRECT` on the caller's descriptor** | `do_splice_read` then uses `copy_splice_read`, which sends ordinary reads. A stopped mount blocks them |

A patch on the FUSE list (May 2026) makes the kernel do the last for all direct I/O; this kernel lacks it. The mount reads `/proc/TID/syscall` while the caller waits for its first pages, copies the descriptor with `pidfd_getfd`, and sets the flag. Read-ahead is synchronous so that the caller is still in that call. A page fault switches the process's descriptors of the file, so a mapping's pages need never be dropped.

Setting the flag on every descriptor that outlives its lease would also end the false end of file below for transfers. It would cost a scan of the process's descriptors per open, and an inspection per `read`. Only empty files get it.

## What else mixed versions

nginx with three workers and five clients, or several copying processes, read a file that was rewritten continuously.

| Cause | Seen | Fix |
| --- | --- | --- |
| A second descriptor used the first one's pages without a request | 19 of 1,211 responses of 300 KB mixed | In a directory with transfers, each open gets its own inode: 0 of 1,248 |
| A smaller size in any reply makes `truncate_pagecache` zero the last page in place, even inside a socket | 2 of about 8,000 transfers | A lookup gets a new inode. Before the reply to `stat`, a notification makes the kernel ignore the size, which the caller still gets |
| Another process's `stat` counted as the size that the descriptor had seen (H28) | 1 of 769; 1,631 of 6,578 after a worker's crash | Only `fstat` and the opener's process count, and the record keeps the opener |
| A transfer shared a mapping's inode (inferred) | 1 of 62 runs of `cp` | No exception for mapped files |
| One descriptor feeds many sockets, and the kernel rereads what a full socket refuses | by reading | A pass per destination, which may step back |

Afterwards 20,751 responses without `open_file_cache` were whole and current, with no error. So were the 7,812 with it when the size stayed the same. 32,236 copies and mappings were whole. With the cache and changing sizes nginx has already sent a wrong `Content-Length`, so an error is the only right answer.

The differential test then found what private inodes cost: 18 of 1,000 programs failed, mostly because a write grew only its own inode, or `fstat` was ignored although no page was at risk. A write now raises the size of the file's other inodes, and the size is withheld only while pages reach beyond it.

Without the permission to trace, the first version mixed 8% of responses, because a pass that skipped cached pages looked like a seek. There any later offset now continues the pass, and new content waits until the old pages are gone: 0 of 9,253.

## Mappings after a truncation

`filemap_fault` sends SIGBUS past the cached size without a request, so every growth has to reach every kernel inode of the file. Four differential programs in 1,100 showed where it did not: the commit of a rewrite and a `truncate` by path raised no other inode, and neither writes nor polls touched an inode with mapped pages. Those pages are now dropped first, as the kernel does at a change of size. A mapping also stayed on a content shorter than itself; `/proc/PID/maps` gives its extent. Growth in another site stays hidden until a poll. Afterwards no mapping failed in 2,000 new programs.

## One invariant for the cached size

Rules for the size had been added case by case, and 6 of 2,500 fresh differential programs still failed, 4 of them on sizes or pages. The test also exempted every file that had been rewritten or renamed while open, although the mount sees those local writes. Now one function keeps one invariant (`kernel_size.go`): a descriptor's cached size is at least what it would read, and equal to that if it is writable, because an append's offset counts from there. A lookup repeats the cached size of a node that has a draft or pages.

Equality needs a way to lower the size of a node that has no request in flight:

| Option | Verdict |
| --- | --- |
| A notification | `fuse_notify_store` only raises it |
| `stat` of `/proc/PID/fd/N` | Used for seeks before. The holder of another node's descriptor is unknown |
| `open_by_handle_at` | Needs `CAP_DAC_READ_SEARCH`. Not built |
| **Look the node up under a private name** | Needs no privilege, and `attr_version` orders it with concurrent writes. The name is in `.txn`: an `unlink` in the root holds that lock while it waits for a seek |

One `lseek(SEEK_END)` on an overloaded machine still returned the size before a shorter rewrite. The inferred cause is a poll that had read the old size and raised the cached one during the seek, so a seek now cancels earlier polls.

A readable appender needs two sizes during an uncommitted rewrite: the old one for its reads, and the new one for its offset. Lowering only the size would cut its transfers of the old content, and committing the rewrite early would show other sites a part. So it reads the rewrite, as on a local disk.

A wrong guess: the last wrong offset was blamed on an unlinked file. `futimens` had counted uncommitted appends twice in its reply.

## A second mapping

A second `mmap` of a descriptor showed the content that the first had pinned, and the test accepted any bytes. `mmap` sends no request, and both mappings share one set of pages, so the first has to move when the second appears.

| Evidence of a new mapping | Verdict |
| --- | --- |
| `fstat` | Would move a mapping whose process only checks the size |
| New lines in `/proc/PID/maps` | `munmap` and `mmap` reuse the address, and the lines do not name the node. Not built |
| A repeated request for a page | Misses a mapping that starts on other pages. Not built |
| **`FUSE_NOTIFY_RETRIEVE` of the latest pages** | `fuse_file_mmap` drops every page. Only a fault that meets a rewrite asks |

An open, another process's `mmap` and eviction drop pages too. So the drop counts only if a descriptor has seen the newer version, or if no open or other thread explains it. The stricter test found two mistakes in the first version, both zeros in place of `SIGBUS`: the drop of the old pages made the kernel ignore the short read, and a shorter content was padded.

Eight processes then opened, mapped and copied a file that two sites kept rewriting:

| Cause of a mixed or cut copy | Seen | Fix |
| --- | --- | --- |
| The mount's own drop after a growth counted as an `mmap` | 24 of 3,325, with the next row | Drops are counted |
| At a directory's first rewrite the mappers still share a node | 8 of 2,192 | Overlapping mappers make its opens private, and an `fstat` that shows the rewrite waits up to 1 s for the earlier ones |
| The local rewriter's `fstat` counted as a newer version seen | 43 of 4,441, in runs of 1 s | Only a readable descriptor counts: 0 of 1,720 |

Growth also dropped the pages before it set the size for which their reads waited, which stalled a fault until the timeout.

## Late callers and late drops

| Cause | Seen | Fix |
| --- | --- | --- |
| A caller that ran late found its pages dropped, and its second request counted as a later transfer | 12 of 45,000 transfers of the size from `fstat` ended short or got `ESTALE` | A page request that carries `O_DIRECT` belongs to the call that was switched, and keeps its version: 0 of 62,000 |
| `F_SETFL` cleared the `O_DIRECT` of an empty file's descriptor, whose next transfer was taken for a page fault | 1 of 2,000 programs, stale indefinitely | Each page request checks the flag |
| `F_SETFL` cleared it, and the drop of the previous transfer's pages was late | 1 of 2,000 programs (inferred) | `fstat` waits for the drop of older pages |

A `sendfile` that a signal restarts looks like a second call, and can still get `ESTALE`. `POSIX_FADV_DONTNEED` does not reproduce the first row, because it spares pages that have a reference.

One `shutil.copyfile` in 9,000 was wrong, and 36,000 more did not repeat it. With 24 copying processes and a busy loop on one core, about 1 in 5,000 was. A trace of requests gave the first cause:

| Cause | Effect | Fix |
| --- | --- | --- |
| After a failed read-ahead the kernel reads page by page, and the drop of one page made it ignore the short read of the next | Zeros up to the end of the page | Notifications and short reads exclude each other, with no time limit on a preempted caller |
| A call ends at the size that was cached when it began, and a repeated request recorded a later one (inferred) | The next call began a new pass: cut or mixed | A pass resumes at the inode's recent sizes |

Afterwards 20,837 such copies were whole. A wrong guess came first: that a poll raises the size while a preempted caller holds the dropped last page. Guarding against that changed nothing here. The guard stays because `filemap_splice_read` of 6.x reads the size after it takes the pages; no run has shown that failure.

## The remaining window

Two descriptors that were opened before the directory's first transfer share pages, which lived for a median of 1.3 ms, and at most 8.2 ms in 200 runs at a load average near 100. The first transfer now switches all of them before it reads, so that window needs a descriptor that the mount cannot find in its opener or that process's descendants. A node for every open would close it too, but would unhash the name, which ends inotify watches and marks `/proc/self/exe` as deleted.

`fuse_direct_IO`, `filemap_splice_read` and `copy_file_range` return 0 at the cached size without a request. An inflated size would bring every call to the mount, but a notification discards the attributes of requests in flight, so `lseek(SEEK_END)` could return it. The mount polls instead, without leases, and raises the size by a `FUSE_NOTIFY_STORE` whose byte fails to copy. A wrong guess: raising it during a read does not lengthen that call on this kernel, only the next.

## Two side effects of notifications

**A killed worker could not exit.** Its thread waited for a locked page, the page for a reply, and the supervisor for the process. Sixteen kills under nginx had not shown it, because this kernel's invalidation is killable; its `FUSE_NOTIFY_STORE` is not. The supervisor now checks every 200 ms for a worker whose remaining threads all sleep with `SIGKILL` pending. It sends `FUSE_NOTIFY_RESEND`, and the next worker fails the resent requests. Before Linux 6.9 it aborts the connection, which was not tested. If the supervisor dies in the same instant, `umount -f` ends the wait. Sending notifications from the supervisor would have the same gap, and a private descriptor table for their threads would break the Go runtime's poller.

**`lseek(SEEK_END)` returned an old size,** 35 times in 40 while other threads called `fstat` on a mapped file. The kernel ignores a reply that any notification has overlapped, from before the mount sees the request until the caller next runs. So the mount can neither detect the overlap nor hold notifications back for it, and no notification lowers a size. Before it answers a seek with a size that the kernel has not cached, it repeats the request itself until the kernel has: 0 in 320.

## Cost

Medians of three alternating runs, at a load average near 100, before the last three fixes of the table:

| Call | Before | After |
| --- | --- | --- |
| `pread` of 4 KiB | 30-34 µs | 19-36 µs |
| `sendfile` of 4 KiB, open descriptor | 1.6-1.8 µs, stale | 38-53 µs |
| `open`, `fstat`, `sendfile`, `close` | 226-352 µs | 542-595 µs |
| `sendfile` of 128 MiB | 439-503 MB/s | 452-523 MB/s |
| First touch of a mapping of 128 MiB | 346-627 MB/s | 401-467 MB/s |

Inspecting the caller at every page fault gave 298-359 MB/s. Reopening the `/proc` file and reading the call's offset at every read gave 92-98 µs for the second row.
