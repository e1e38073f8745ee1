# Detailed rules of the mount

These are the thresholds and corner cases at `71639a7`, with the kernel functions that cause them.
[The mounted volume](../docs/filesystem.md) has what a user needs.

## Processors and memory

The serving process uses up to eight processors, and half as many again for the network, or else those of io_uring. Above 15,000 kernel requests a second it lets its heap grow by 768 MiB or five times its live size between garbage collections, within its memory limit. `GOMAXPROCS` replaces the eight, and `GOGC` the growth.

`getfattr -n tierstore.statistics DIR` prints the serving process's ID, its `transport`, its counts of kernel requests, reads and commits, and its buffered bytes.

| Memory | Share of `--memory-limit` | At most |
| --- | --- | --- |
| Go heap, unless `GOMEMLIMIT` is set. It includes all rows but the last | 3/4, less 128 MiB with io_uring | |
| Buffered and waiting writes at which a write fails with `EBUSY` | 3/8; 1/4 in a transaction | |
| The same, above which each writer waits for the store every 256 KiB | 1/8 | 192 MiB |
| Content and read-ahead of all descriptors | 1/16 | 128 MiB |
| Cache of small files | 1/16 | 128 MiB |
| Shared segments, beyond the first MiB of each | 1/16 | 256 MiB |

The limit does not bound the number of open descriptors, or of the inodes that the kernel remembers.

## FUSE over io_uring

If the administrator has set `fuse.enable_uring=1` before the mount starts, each CPU's requests are answered by a thread on that CPU. That shortens small calls, but a lightly loaded mount uses about a fifth more CPU time. The mount never sets the parameter, and `TIERSTORE_DISABLE_IO_URING=1` makes it keep `/dev/fuse`. It also keeps `/dev/fuse`, and logs why, unless:

- Linux is at least 7.1.4, or 6.18.39 in that series. Earlier kernels can leave a caller waiting forever after a crash of the serving process.
- The mount may run on every online CPU, which a cpuset or `taskset` can prevent.
- It may use io_uring, which a container's seccomp profile or `kernel.io_uring_disabled` can forbid.

Each possible CPU costs a thread, 64 KiB of buffers and 4.3 GiB of address space. Large messages keep up to 128 MiB in all for 10 s. Once a mount has grown to its limit of 16,384 additional buffers, a CPU with 255 waiting calls may refuse another with `EBUSY`.

## Reads

`open`, `stat` and `read` are linearizable, on old descriptors too. The kernel answers none of them from a cache, so a paused or cut-off mount blocks or fails and never answers stale. The mount answers from memory only under a cache lease, which it renews ahead for hot files and directories. Opening and reading a small file therefore takes one round trip inside the site, or none if the file is hot. A directory that is not in use adds one.

A lease lasts 3 ms plus the time that the mount measures for a round trip and a small read, up to 20 ms, and 20 ms plus the round trip, up to 120 ms, on a directory in use. A change of a file or directory that a mount has just read waits for that lease, and later commits wait behind it. Creating or removing an entry does not change its directory.

| Event in another site | An open descriptor |
| --- | --- |
| In-place write, append, truncation | sees it at the next `read` |
| Rewrite (`O_TRUNC`, a put, a transaction) | gets the new content from a read at offset 0; see below for other reads |
| Rename, unlink, or a rename over it | stays with its file |

A replacement never tears a reader. Contiguous reads form a *pass*, which finishes on the file that it started on. The end of the file, another offset, a lock call or one idle second ends the pass. A later read gets the current version, or `ESTALE` if it continues where the pass stopped. A read that ends exactly at the size seen by `open` or `fstat` gets `ESTALE` if a longer file has replaced that one, since the caller would take a part for the whole.

## Transfers and mappings

A *transfer* is a `sendfile`, `splice` or `copy_file_range` from the volume. The kernel would serve it from its page cache, so at a descriptor's first transfer or page fault the mount sets `O_DIRECT` on it, and on the other descriptors that share those pages. It also does so just after an empty file is opened read-only. `F_GETFL` shows the flag, and no alignment is needed. Transfers are then ordinary reads: linearizable, and failing in a cut-off site. Each socket, pipe or file that a descriptor is sent to has a pass of its own.

If the file is rewritten between `fstat` and a transfer of exactly that size, a descriptor's first transfer, within a second of `open`, gets the whole version that `fstat` saw. A later one gets `ESTALE`, or ends early if the new version is shorter.

| nginx with `sendfile on` | After a rewrite or in-place write | After a rename over the file |
| --- | --- | --- |
| without `open_file_cache` | the whole current version | the whole new file |
| with it | the same; after a rewrite to another size, a broken connection until `open_file_cache_valid` has passed | the whole old file until then, as on a local disk |

A new private mapping shows the current content. If the file is rewritten to another size between `fstat` and the first page fault, it shows the whole version that `fstat` saw. From its first page fault a mapping, or a running program, keeps its content through a rewrite, until the old blocks are collected. In-place writes may show in it.

Descriptors that were opened on one content can share their pages. So after a rewrite their mappings move to the new content, as on a local disk, once one of those descriptors is mapped again or written to, seeks to a shorter end, or transfers without `O_DIRECT`. So does a mapping that extends past the end of its content. An `fstat` that shows the rewrite waits for other threads' mappings of those pages, up to a second after their `open`. Until mappings have overlapped in a directory, an open with `O_TRUNC` on the same mount can empty one that has had no page fault, also as on a local disk. To keep a mapping and map a newer version too, open the file again.

A shared mapping fails with `ENODEV`, because its pages cannot be kept fresh. SQLite's WAL mode needs one, so `PRAGMA journal_mode=WAL` fails with a disk I/O error and the database keeps its rollback journal. Convert a WAL database that was copied in:

```sh
sqlite3 app.db 'PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=DELETE'
```

## What the kernel hides

In these cases the kernel sends the mount no request, or omits an argument. The names in parentheses are its functions.

| Case | Effect | Remedy |
| --- | --- | --- |
| Another mount or client has grown a file since `open` or `fstat`. An `io_submit` or io_uring read (`fuse_direct_IO`), a `copy_file_range` (`generic_copy_file_checks`), or a descriptor's first transfer (`filemap_splice_read`) starts at or after the old size | Returns 0 until the mount polls the size. It polls after a quarter of the time for which the file has been open and unchanged, from 50 ms to 2 s, and up to 320 files a second. A call that starts before the old size may return a short count | `fstat` first |
| Another mount or client has grown a file since this mount last truncated it or saw its size. A private mapping touches a page past the old size (`filemap_fault`) | `SIGBUS` until the same poll | `fstat` first |
| A descriptor is mapped after a rewrite, with no `fstat` or read since (`fuse_file_mmap`) | The mapping shows the whole older version that `fstat` last saw, if the size has changed. It shows that of an earlier mapping if the descriptor is closed before the first page fault, or the file has been opened again, or by another thread, before the rewrite | `fstat` first |
| `F_SETFL` clears `O_DIRECT`, or a descriptor has left its opener and that process's descendants | Its next transfer may use the pages of a mapping, or of a transfer (`filemap_splice_read`). The mount drops the latter before their lease ends, typically after 1.3 ms, unless it is stopped or late | `fstat` first, or keep `O_DIRECT` set |
| Another mount or client has changed the size before an `O_APPEND` write, or a mapping or a reader still needs the size from before a rewrite (`generic_write_checks`). During an uncommitted rewrite, so may any descriptor that was opened without `O_APPEND` | The data lands at the end, but the descriptor's offset counts from the old size | `lseek(SEEK_END)` |
| `RWF_APPEND` through `io_submit` or io_uring | Writes at the old size | `O_APPEND` |
| `sync` and `syncfs` | Return 0 and acknowledge nothing | `fsync` |
| A read-only descriptor was opened before the file's first lock. A process duplicates or receives it after its own `fcntl` lock, and closes that copy. Or it closes the descriptor, and within 15 ms a read-only duplicate of that file takes its number | The process keeps its locks | `F_UNLCK` |

## Renames and removals

A descriptor, working directory or mapping stands for a file or directory, not for its path. It never reaches the next owner of the name: each write is conditioned on its file's identity, and each new name on its directory's.

| Event in any site | A descriptor, working directory or mapping |
| --- | --- |
| Rename of it or of an ancestor, through any interface | follows, through any number of renames. So does a new file that is not yet committed |
| Deletion, or a rename over it, through any interface | keeps the file, for reads and writes in every site, until the last close; `fstat` shows 0 links |
| The same by a transaction that has read the file or listed a directory, or under a condition on the file's version | keeps the file for reads. A write gets `ESTALE`, since no serial order has room for it |
| Removal of the directory | stays in an empty directory. Creates fail with `ENOENT`, as does the first `fsync` or `close` of a file that was created in it before |

This holds for read-only credentials, and for credentials with different prefixes. Each mount locates its open files every 5 s. A mount's own unlink keeps the file in the store for 15 s. After any other removal, the metadata nodes keep its record in memory for 20 s, and store it again only if a mount has it open. The space is freed about 20 s after the last close, or after about 6 minutes if that mount has stopped or cannot delete the file.

A removed directory shows its last mode and owner to a mount that uses it within those 20 s, and sites share later changes for 15 s. After that each mount keeps what it last saw, because the kernel does not say which directories are in use.

A file's descriptor gets `ESTALE` in these cases:

- The file was renamed out of the prefix of its mount's credential. A directory then counts as removed.
- Its mount is cut off for 10 s after the removal, or for 10 minutes after the file's own rename. An `O_PATH` descriptor of a file, which the mount cannot see, has the same limits unless it is used to open the file.
- The record in memory is lost before the mount asks. A metadata node has restarted, or later removals have filled its partition's share, which is a sixth of the record cache and 32 MiB at most. A record takes about 350 bytes, and its content if that is small and recently written.
- The file could not be kept, because the disks were full, it was at its limit of attributes, or it has over 140,000 extents.
- One transaction of the client or of a view moved over 4,096 files, or came near the limit of operations.

A rename or unlink that keeps conflicting with writes reserves its files. Their writes, through any interface, then wait for it, for 2 s at most. Deletions, and creates by the client, S3 and views, do not wait. If those, or other renames onto its name, defeat a rename for three quarters of `--timeout`, it fails with `EBUSY` and changes nothing.

## Writes

A write is acknowledged when `fsync` or `close` returns 0, or at once with `O_SYNC`. **Check the result of `close`.** After a failure the unacknowledged data is dropped, and never committed later.

Once a descriptor's data has been dropped, each later `write`, `ftruncate`, `fsync` and `close` of it fails with the same error: open the file again. Other descriptors are unaffected, except that their next `fsync` fails with `EIO` if nobody has been told of the loss. After a loss at a process's exit, that includes descriptors that are opened later on its mount. A child process that closes an inherited descriptor without having written to it commits and drops nothing.

| Calls | Commits | Others see |
| --- | --- | --- |
| create or truncate, write, `fchmod`, `futimens`, `fsync`, close | 1 | the old file, then the whole new one |
| the same with `O_EXCL`, or with both `O_TRUNC` and `O_APPEND` | 2 | an empty file from `open` on |
| `cmd > file` in a shell | 2 | an empty file, because the shell closes a duplicate descriptor first |
| in-place writes or appends | 1 per `fsync` or `close`, or after 0.5 s | patches; writers of different ranges lose nothing |
| `mkdir`, `symlink`, `unlink`, `rmdir`, `rename`, `chmod` | 1 | all or nothing |
| `chmod` or `chown` of a closed file to the values that it has | 0 | no change, of `st_ctime` either |

- A writer that exits or is killed in the middle of a rewrite closes the file, which commits the part written so far, as on a local disk. To replace a file atomically even then, rename a new file over it or use a transaction.
- Each `write` or `writev` of up to 16 MiB with `O_APPEND` or `RWF_APPEND` lands whole at the end of the file, whichever sites append. With `O_SYNC`, only the full count acknowledges it. A read that reaches uncommitted appends commits them first.
- `fchmod`, `fchown`, `futimens` and `ftruncate` of a writable descriptor are acknowledged like writes. A new mode or owner of a committed file commits at once, except that `fchmod` and `fchown` of a rewrite share its commit.
- If two sites create one name at once without `O_EXCL`, they share the file that commits first. The other `fsync` or `close` fails with `EACCES` if that file has another owner and denies the access, or would show the data to users whom the requested mode excludes.
- `fallocate` extends the file by a hole, and reserves no space.
- Sequential writes stream to the block store with bounded memory. Other writes are buffered up to 64 MiB or 4,096 ranges and then committed, even in the middle of a replacement.
- Until its first commit, a created or truncated file is private to its descriptor. If the same process opens it again, or any local process opens a new file, that `open` waits for the close. After a second it shares the uncommitted content; within a process that keeps running, after up to five.
- A write or append through another descriptor on the same mount first commits such a rewrite, as far as it has got. A single-threaded process sees its own rewrite through all its descriptors, including a second one with `O_TRUNC`. So does any descriptor on that mount that was opened with `O_APPEND`. Otherwise a rewrite takes effect at its commit, and replaces what others have written since its `open`.

## Directory times

A directory's mtime and ctime rise whenever an entry is added, removed or renamed, through any interface in any site. They
do so even if the writer's clock is behind. An mtime set with `utimes` holds until the next such change, and a renamed
directory keeps its mtime.

`stat` of a directory asks every partition in the site, and waits about half a round trip if files in it are being written.
A path lookup does neither. In a transaction's view the times are the volume's current ones until the view changes them, and the commit does not depend on them.

## Locks

`flock` and `fcntl` locks are cluster-wide. An unlock, or a close that frees a lock, first commits the file's writes. For an exclusive lock it also commits what the process group has written under a lock to other files, except to one that was created or truncated at `open` and has had no commit.

- A mount renews a lease every second. If it dies or pauses, another mount takes its locks after 4 s.
- While a process group holds a lock, each of its commits on that mount is conditioned on the lease, whichever file it writes. After losing the lease they fail with `ENOLCK` until it unlocks.
- A mount that is alone at a file takes its locks with one commit per half second. A call from another mount, even a non-blocking one, waits for that period to end. Under contention every change is one commit.
- Blocking calls from different mounts get a lock in the order of their arrival. A free lock is kept for a waiter for one second at most.
- Deadlocks are not detected. `F_GETLK` reports process 0 for a lock of another mount.
- The kernel reports some closes late or not at all. So before a non-blocking call fails at a `flock`, or at an `fcntl` lock whose holder has the file open read-only, the holder's mount finishes all earlier closes. Asking another mount takes two commits. If that mount is paused, the call waits until it resumes or loses its locks.
- Locks are shared by mounts whose credentials have the same prefix, whatever their `--prefix`. A read-only credential gets `ENOLCK`.

## While the mount's site is down

A mount whose configuration lists other sites uses one of them. Opening and reading a small file then takes one round trip
between the sites, at any depth, and writing one takes two round trips and a commit.

- Its results stay valid for the round trip and about 11 ms, and those of directories for up to 120 ms. A write of such a
  key waits that long at most, and so do the writes behind it.
- A file that keeps being written more than once a second gets no such validity, so each call on it takes a round trip.

## The directory lock

The kernel runs most changes of one directory or file, and the first lookup of each name, under a lock. The wait for a directory's lock counts toward `--timeout`, and in an outage a call ends with the call ahead of it. While a directory's lock is contended, the mount makes changes of names wait before it, where a signal ends them. After a wait of 500 ms for that lock, so do opens with `O_CREAT`. A call that has reached the kernel's lock cannot be interrupted until it has it. That includes every call in the mount's root directory, or with a path relative to the contended directory; the mount cannot time their waits either. No call is answered while the mount process itself is stopped.
