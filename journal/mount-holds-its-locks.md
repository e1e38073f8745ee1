# The mount holds its locks

## Problem

A lock's holder was a tree of processes: the locker's process group, and each process that had the lock's open file description or whose ancestor had.
`/proc` does not show FUSE locks, so every write listed the descriptors of its caller and of all ancestors, and compared descriptions with `kcmp`. Five fixes of that search
had left two wrong answers (a detached job committed or read under a lost lock), one false refusal, and a cost that grew with the caller's descriptors. Reads of other
files than the locked one were never fenced.

## Decision

| Question | Rule |
| --- | --- |
| Which commits depend on the session? | All that are made while the mount holds any lock |
| What does a lost lock fail? | Commits and reads of every caller that is not shown to be unrelated: another cgroup, no descendant of the holder, no descriptor of the file |
| When is a lock taken back? | If every table of its file still names the lost session, and no write that may be under it was dropped |
| What does an unlock commit? | The holder's changes at once, and all other in-place writes before the tables let another mount in |

**Deleted:** `holderSearch` with its count of surplus descriptions, the repeated searches of a read, `lockOrigin`, the fences by process group and the list of them in each write
buffer, `replacesLock`, the index of lost descriptors, the inspection of each `fcntl` call for its kind, and `ListOpenFiles`, `SharesDescription` and `CountDescriptions`.

**Kept:** a list of each caller's ancestors, cached for a second. It never decides whether a commit is fenced while the locks are intact. It chooses which rewrites an
unlock commits. One pass over a caller's descriptors remains, only while a lock is lost and only for a caller in another cgroup.

## Measurement

48 processes rewrite files of 1,000 bytes for 4 s, with 4 ms between sites. Both mounts use one cluster on four cores of a busy machine (load 60), and alternate.
The lock is one `flock` in another session. Each cell has puts a second, and the mount's CPU time for each put.

| Run | e1d72aa, no lock | e1d72aa, lock | Now, no lock | Now, lock |
| --- | --- | --- | --- | --- |
| 1 | 1,334, 587 µs | 151, 16,099 µs | 1,894, 477 µs | 1,919, 431 µs |
| 2 | 2,115, 397 µs | 174, 14,597 µs | 2,258, 389 µs | 1,828, 443 µs |
| 3 | 1,925, 423 µs | 184, 13,995 µs | 2,176, 437 µs | 2,285, 375 µs |

## Options that lost, by reasoning

- **Every open rewrite may be the holder's.** This needs no ancestors. But `cp big x & flock lock true` would show half of `x`, and each SQLite unlock would wait for an unrelated download.
- **The holder's process group.** All jobs of a script share one, so it has the same fault in scripts, and it misses `flock lock timeout 60 job`.
- **Start times, or "its parent is process 1".** Every later ssh session or cron job would count as an heir of a daemon's descriptor, at each unlock.
- **Committing all in-place writes at each unlock.** One logger would add a WAN commit to each of SQLite's delegated unlocks. A local successor sees buffered writes anyway, so only the publication waits.
- **Creating the lost session again under its old ID.** A commit that was in flight under the lost lock could then apply.
- **Taking back under each file's mutex.** An unlock holds that while it waits for a commit, which waits for the recovery. The recovery only renames the session in the tables, and each file catches up later.
- **Failing `stat` and `open` too.** `test -e` and `os.path.exists` turn any error into "absent", and a holder could not reopen its lock file.

**Cost.** A lost lock now fails bystanders in its cgroup, also their reads. The kernel sends no `FLUSH` for a read-only descriptor, and `RELEASE` names no thread. **The first
version therefore missed the open rewrite of a detached job that closes such a descriptor** (`TestCloseByDetachedJobCommitsItsRewrite`). For that release alone, every job that has detached since the grant counts as
a possible holder. So an unrelated one in the same cgroup can have its open rewrite committed after the usual wait, and a process that got the descriptor over a socket is missed.

## Crashes

Without a recovery, every crash beside a daemon's lock would fence the mount until that daemon exits. Each descriptor's record in the supervisor's memory now has up to 8 ranges and the session's ID.
The next worker treats that session as lost, takes the locks back, and then deletes it, which ends the previous worker's commits in flight. A `RELEASE` that the crashed worker had read is now
handled after the resend, because its descriptor would otherwise keep a lock for ever.

**Wrong guess.** The first version took back the locks of every descriptor without buffered changes. `TestRepeatedSynchronousWriteAfterWorkerCrashDoesNotDenyFirst` showed that an `O_SYNC` write in flight has none.

An unlock that fails is now queued like a close. A program rarely checks that result, and a lock that it kept by mistake would fence the whole mount once it is lost.

## Naming locks by FileID

From cluster version 5 each lock is also in `.tierstore/file-locks/FILEID`, which any credential may read and replace by its exact key. The two older tables stay, so mounts of e1d72aa and
these exclude each other. Two of each made 60 of 60 locked increments, on nodes of either release.

| Option | Verdict |
| --- | --- |
| Each mount reads the tables of all prefixes above and below its own | No credential could write another's table. But it misses a file that has left the holder's prefix, and a narrower mount could not record that it has taken a dead session's lock |
| Only the table of the FileID | Older mounts would not see it, and a tenant that learns an inode number could free another's lock |
| **All three** | Chosen. Such a tenant can still block the lock, which the manual says |

A node cannot check that the caller reaches the file, because a client may create its own file with any FileID. Sessions of a disjoint prefix stay unreadable, so a conflict with one gives `ENOLCK`.

## A closed lock that appeared held

`close` returns before the kernel delivers `RELEASE`. A refused non-blocking call therefore waits for the earlier ones. The barrier was a `statx` of the mount's own path, with a sleep of 20 ms if that was
unreachable. It also missed a `RELEASE` in the kernel's `bg_queue`, which `flush_bg_queue` in `fs/fuse/dev.c` passes on only below `max_background`. The barrier is now `FUSE_NOTIFY_RETRIEVE` on a locked
file, whose reply joins the same queue as requests. Releases are this server's only background requests, so if fewer than the limit were answered during a round, none was waiting. Otherwise the round is repeated.
Test: `TestClosedLockIsFreeBehindManyReleases`.

## A lock on a directory cannot be fixed

Read in Linux at commit 006ff7498fe8, and for `flock` in a patch of `fs/locks.c`:

1. `fuse_init_dir` in `fs/fuse/dir.c` gives every directory `fuse_dir_operations`. No flag of `INIT` or `OPENDIR` selects another table.
2. That table has `llseek`, `read`, `iterate_shared`, `open`, `release`, `fsync` and two ioctls. It has neither `flock` nor `lock`.
3. The `flock` call uses `f_op->flock` if it is set, and otherwise `locks_lock_file_wait`, which only searches the local inode's list.

So `open(d); flock(fd, LOCK_EX)` and `open(d)` alone send the mount the same requests, and the call returns without any. The mount can neither delay nor refuse it. Treating each `opendir` as a lock
would let one `ls` block all sites, and polling `/proc/locks` comes after the grant. `TestDirectoryFlockIsClusterWide` stays an expected failure.
