# Lock waiters, directory offsets and capabilities

## Lock waiters that handle signals

A signal ends a blocking lock call with `EINTR`, and the runtime repeats it. Each repetition took a new ticket, spent a
commit on entering the queue, and had to yield to its own earlier entry. With a signal every 50 ms almost nobody got the lock.

An interrupted call now keeps its ticket and slot for 250 ms, and a call with the same thread, file and range resumes
them. Ignoring the signal was rejected: programs use `alarm` to bound a lock wait.

Eight processes in three sites, five locked increments each, one run per row:

| Signal interval | Time for 40 increments |
| --- | --- |
| none | 4.3 s |
| 50 ms | 4.4 s |
| 5 ms | 4.2 s |

## Locks of an open file description

The kernel frees them with `RELEASE`, after `close` has returned, and a request does not say which kind of `fcntl` lock
it takes. Making every failed `F_SETLK` wait, as a failed `flock` does, would add 150 ms to each `SQLITE_BUSY`. Instead
`FLUSH` frees the closing process's locks and marks those that remain on the descriptor. Only a marked lock makes a
non-blocking call wait. The mark is lock table format 2.

## Directory offsets

An offset was an index, so `seekdir` skipped as many entries as had been removed before it. A hash of the name cannot
replace it, because listings are in key order and a removed name cannot be found from its hash. A descriptor therefore
keeps the names that it has returned, one string per page. A mount keeps 64 MiB of them, and a seek to a dropped offset
fails with `ESTALE`.

## Capabilities

They come from `/proc`, and only after the mode bits or the owner have denied a call. `capget` is cheaper, but does not
show that `access` or a stacked file system has replaced the caller's credentials. A process in a child user namespace
has every capability, so the object's owner and group must be mapped there, as in the kernel's
`capable_wrt_inode_uidgid`. Root can no longer skip the search check, which first cost an idle lookup a second round
trip. The directory and the name now share one.

Root paid three `/proc` files for each denied path component. Every set under which a request of uid 0 can run includes the
effective one, so a hit in `capget` decides, and a `readlink` compares the user namespaces. Only a miss reads a file. Not timed.

## Closes that the kernel does not report

`fuse_flush` returns at once for `FOPEN_NOFLUSH`, so a read-only descriptor that was opened before a lock closes without a message.

| Option | Outcome |
| --- | --- |
| Drop `FOPEN_NOFLUSH` | Exact, but one more message for every get. Not built |
| Free the locks at `RELEASE` | It names no process, and never comes while a child has the file. Not built |
| At a process's first lock, find its read-only descriptors in `/proc` and watch them | Chosen. It misses a duplicate that is made later |

The search runs only if the mount has a read-only descriptor of the file. Median of 200 delegated lock and unlock pairs, one run
on a shared machine: 118 µs without such a descriptor, 499 µs with one, and 10.6 ms in a process with 1,000 other descriptors.

A wrong release is worse than a late one. Four cases would have caused it: a search before the wait instead of at the grant,
an `O_PATH` descriptor, a view's copy with the same inode number, and a first thread that has exited, whose `fdinfo` is empty.

## Writes that outlasted their lock

Only `F_UNLCK` and `FLUSH` committed, only the locked file, and a `FLUSH` that timed out freed the lock anyway. A separate lock file
with a held data descriptor therefore lost updates without any fault. Now every reduction of locks commits first, and a close
stays queued until that has ended.

A release can thus take two commits. With round trips of 20 to 40 ms, another site's non-blocking call had the lock 143 to 214 ms
after the close, its own commit included (24 tries, no `EAGAIN`). That left little of its wait of 150 ms.

## A closed lock without a time limit

The wait became 300 ms, and a slower release still gave `EAGAIN` for a lock that nobody held. Only the holder's mount can know
that no close is pending.

| Option | Outcome |
| --- | --- |
| Take the holder's renewals as confirmation | No new object, but a failing call would wait 1 to 2 s. Not built |
| The holder polls the queue of each locked file | Reads in proportion to its locks. Not built |
| One inquiry object per session | Chosen. 20 reads a second while a mount has locks, and two commits per failing call |

The holder's mount, and a local caller, also allowed 20 ms for the kernel to deliver `RELEASE`. `/proc` cannot replace that, since
a description may live on in any process, mapping or socket. Now the mount sends itself a request through each kernel queue, which
is in order, and then waits for the readers that have taken a `RELEASE`. Its own copies of callers' descriptors must be closed first.
Two cases remain: a mount that cannot reach its own mount
point waits 20 ms, and beyond 4,096 background requests the kernel holds a `RELEASE` back.

A failing `flock` now takes a median of 96 ms against another site's lock and 0.25 ms against a local one, where it waited 300 and
20 ms (21 calls each, round trips of 20 to 40 ms, a busy machine).

## Callers that cannot be inspected

A warning and weaker rules gave wrong answers. A check at every `open` would cost each get a read of `/proc`. So the mount checks
its own settings at the start, refuses thread ID 0, which is free, and otherwise fails only a request whose reply needs the call.
The price is that a user under Yama needs root to mount. A probe on a child process would not find Yama, which permits descendants.

## A crash that hung callers

A thread in a notification waits for a page that an unanswered read has locked. If the process is killed then, that thread keeps
the device open, and only a supervisor ended such a request. The exit can also block in the `FLUSH` of a descriptor that the mount
has copied from a caller. That thread has no signal pending, so the supervisor missed it too.

A watchdog process now writes to the connection's `abort` file. Holding the device instead would delay `ENOTCONN` after every
ordinary crash, and the kernel's request timeout would also end lock waits.

`EIO` at a crash is the kernel's: `fuse_dev_do_write` sets it when the copy of a reply fails. It means "once or not at all", as it should.

## Other descriptors beside a rewrite

The truncation of a rewrite waits for its commit, so it dropped what other descriptors had written after its `open`.

| Option | Outcome |
| --- | --- |
| Commit the truncation after a second | A stalled put would show an empty file. Not built |
| The other write waits for the rewrite's close | An append holds the kernel's inode lock, which the rewriter needs. Not built |
| The other write commits the rewrite first | Chosen. Only a file that is also written in place can show a part |
| Share the draft within one thread | Go runs concurrent puts on one thread. Chosen for single-threaded processes only |
