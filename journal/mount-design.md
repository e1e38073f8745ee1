# The mount: what the kernel may cache, and who owns uncommitted data

Measurements marked "in-memory" used the real client and object servers over an in-memory metadata service, on a shared 32-core VM.

## Kernel caching

The kernel keeps answering while the mount is paused, so content and attributes are never cached (direct I/O, attribute timeout 0). That proved wrong for `sendfile`: see page-cache.md. Permissions are checked in the mount, because `default_permissions` with timeout 0 costs one GETATTR per path component.

Names were the hard choice. A node ID first stood for a path (mount-identity.md replaces that), and every request reads the key again, so a cached name cannot give stale content: a vanished name returns `ESTALE` and the kernel walks the path again.

| Entry timeout | Messages per open, read, close | What the kernel answers alone |
| --- | --- | --- |
| **0** | 3 + one per component | nothing |
| long | 3 | `ENOTDIR`, `EISDIR`, `EINVAL` from `readlink`, and search permission, for as long as the timeout |
| 8 ms | 3 for a hot file, else 4; directories amortize | the same, but calls that change a type or close a directory wait 20 ms, which a cross-site commit mostly covers |

The short timeout also settles `stat` against `fstat`, which arrive as the same GETATTR: once the entry has expired, only a descriptor can reach the node. The first design was a long timeout with invalidation notices for long-lived descriptors; it was dropped before being built, since it left the type errors.

The 8 ms timeout was built and then removed. It starts when the reply arrives, so a mount paused between computing a lookup and sending it could give those type errors for 8 ms after it resumed, which is a stale answer. With timeout 0 every path component costs a message; mount-speed.md has that cost. Only `/.txn` and the names in a view are cached, because no other mount changes them.

## Uncommitted data

In-place writes are shared by a mount's descriptors, as on a local disk. A created or truncated file is private to its descriptor until the first commit; otherwise two threads that put one key would mix, and a third would read half a value. Programs that reopen their own unclosed file still work: that open waits a second for the close and then shares the buffer.

`fork` plus `exec` closes the child's copy of every descriptor, which looks like the flush of H27 and would commit half a replacement. A flush from a process that neither opened nor wrote the file is therefore skipped.

Attribute changes on a file that the caller has open for writing join its commit: `cp -a` of 10 files went from 34 to 24 commits. The two commits per file that remain are H25's.

## Locks

A file's locks are one object, changed by compare-and-swap; a mount's lease is another. That costs SQLite nine commits of locking per transaction. A mount that finds the table empty now records a delegation instead and grants locally for 0.5 s. Other mounts wait for it to end rather than fail, so no lock is refused wrongly.

| 20 SQLite inserts, 40 ms per commit (in-memory) | Commits | Time |
| --- | --- | --- |
| Every lock change committed | 284 | 11.9 s |
| + `fchown` of the journal joins its first commit | 264 | 11.2 s |
| + delegation | 93 | 4.0 s |

Four of the remaining 4.65 per insert are SQLite's three `fsync` calls and its `unlink`.

Compare-and-swap alone starved waiters: three mounts that looped on one `flock` got 228, 2 and 4 grants in 15 s. The holder saw an empty table after its own unlock and took a new delegation, and a waiter's conditional write lost every race. A queue inside the table would have needed the same conditional write. The queue is therefore a separate object whose slots are patched without conditions; it decides only the order, so a lost slot costs a turn and never exclusion. Delegating under contention would save SQLite about four commits per transaction, but would make readers in different sites wait for each other, and was not built.

## Files unlinked in another site

| Option | Objection |
| --- | --- |
| Keep serving the last version that the descriptor saw | stale, if the file was written and then unlinked |
| Register every open | a commit per open; registering only long opens misses "open, unlink elsewhere, read" |
| **Every unlink moves the file aside; holders find it there** | the inline bytes cross the log once more, and the space is freed 20 s later |

The move is in the unlink's own commit. The grace period is counted on the mount's clock, because the log time of an idle cluster stands still.

## Calls that queue in the kernel

The kernel holds a directory's lock across `mkdir`, `unlink`, and the lookup of an uncached name, and sends the next request only after the last. In an outage n callers took n timeouts, and the mount cannot see how long a caller has waited. Two inferences replace that: a request that arrives right after an aborted one on the same inode inherits its deadline, and a thread's wait is measured from its lookup of that directory. 440 calls of 11 kinds now end 2.0 to 3.1 s into an outage with a 2 s timeout.

A probe would be exact: an invalidation notice takes the same lock, so its duration is the queueing delay. It was rejected because a thread that waits there cannot be killed, so a crashing worker would never close its device.

## Crash recovery

go-fuse's server must see the INIT message, so it cannot take over a connection. The request loop is our own, on go-fuse's message types. The worker reads a clone of the device (`FUSE_DEV_IOC_CLONE`), so the kernel fails its in-flight requests when it dies; resending them would repeat mutations.

Each descriptor has a record in memory that the supervisor keeps: key, file identity, the version of its pass, and whether it has unacknowledged changes or locks. It is written with plain stores, so an open costs no system call. A periodic checkpoint would be too late for the dirty flag, which must be set before a write is answered. Writing this showed an older hole: after a crash, a process that had held a lock could write other files without a fence. The successor now fences its process group.

## What was wrong

- A rename gave the file a new generation, so a reader took it for a replacement and `tail -f` ended with `ESTALE` after a log rotation. A move now keeps the generation.
- Open files were indexed by FileID alone. A backup restored beside its original repeats FileIDs, so writes would have gone to the other file. Found by reading; the index is now key and FileID.
- Go's `os.File` polls FUSE files, and waits for readiness after `EAGAIN`. A conflict on a non-blocking descriptor is `ECANCELED`.
- Caching `/.txn` in the kernel broke transactions after a worker crash: `mkdir` returned the `ESTALE` of the unknown node, where a new lookup had been expected. That node now has a fixed ID.
- The first tests hung: a page fault on a mapping blocks Go's garbage collector, and the store ran in the same process.

Each of the tests for H25 to H28 was run with its rule removed, and failed.

Under 30 times its capacity the benchmark read an empty file four times in a million operations. Its writer had opened with `O_TRUNC` and was not scheduled for over a second, so another thread's open took it for a program that reopens its own file. Within one process the wait now counts only the intervals in which that process uses no CPU, up to five seconds. That remains a heuristic: a local disk shows the empty file at once, and a program that depends on it must not wait for ever.

## The demonstration's last seats

The demo reported a pause of 5.5 s before its last two or three seats. They had been sold already: their commits were in the log
when the site died. That site's mount outlived its nodes and gave their customers the unknown outcome only after its timeout of
10 s, and only then did they ask another site. Customers now abandon a call at the lost site, and the longest pause is the write
stall: 772, 808 and 831 ms.
