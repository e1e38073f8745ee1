# The kernel's lock on a directory

"The host" has 32 vCPUs and Linux 6.18. "The VM" has 8 and Linux 7.3, and its speed varied by a factor of 2.5 between runs.
Each figure is from one run.

## Problem

Under `overload.yaml`, 6,050 of the generator's 6,144 threads slept in `path_openat` (from `/proc/PID/task/*/wchan`). An open with
`O_CREAT` of an uncached name holds its directory's `i_rwsem` exclusively during the lookup, and that lookup asked a node. On
saturated cores a hold took about 3 ms, so a directory took 370 such opens a second. Those threads ignore signals, and the mount
cannot see them. Three more causes were found by reading.

- **The estimate of the wait had holes.** It covered only the request right after the directory's lookup. A rename or unlink
  whose lookups hit the cache was never refused, a rename between directories did not count as holding either, and listings
  were missing. A call that had waited for 9.9 s then got another 10.
- **A cached name often needs the lock too.** A lookup that returns a new node, after a rewrite with open readers or a
  transfer in that directory, makes the kernel drop the entry and look it up again under the lock.
- **An error cannot be returned before the lock.** `fuse_dentry_revalidate` treats any but `EINTR` and `ENOMEM` as an invalid
  entry, which drops every name below the directory and detaches the mounts there.

## Options

| Option | Status |
| --- | --- |
| Fail the locked lookup with `ESTALE`, and read during the second walk | Removed (`mount-failover.md`). It takes the lock twice, and uses the call's only retry |
| Answer with a placeholder file or symbolic link | Not built: the first is wrong in the middle of a path, and the second takes the lock twice |
| **Read the caller's path at the lookup of the directory,** which holds no lock | Chosen. It had been rejected, but the mount now needs to trace its callers anyway |
| Do that for every call | Not built: it costs about 80 µs |

1. **A walk** reads the last name before the kernel asks for it. The result answers the locked lookup at any age, because it was
   read inside the same system call. It must: a wait for the lock outlasts any lease, and then everyone reads under the lock again.
2. **Turns.** One rename, unlink or `mkdir` waits in the kernel, and the others in the directory's lookup. One that gives up
   is let through, and its next request is refused.
3. **After a caller has given up, the newest goes first.** With a first-in queue and a limit of W, recovery at half load takes 2W.
   Shortening the wait instead would send thousands of refused calls a second through the lock.

## Results

The cluster and its mounts have 4 vCPUs.

| | Before | After |
| --- | --- | --- |
| Host, `overload.yaml` at 3,000: operations/s at 1x, 3x, 10x, 30x | 1,698, 1,979, 2,253, 2,306 | 2,946, 3,137, 4,491, 4,455 |
| Seconds until commit p99 is under 100 ms again | 8 | 3 |
| VM, `overload-rename.yaml`: p99 of a put | 25 s | 7.8 s |
| Most threads on a kernel lock | 6,128 | 180 |
| Put p99 in the third second after the load fell | 22 s | 0.9 s |
| Host, `booking.yaml` at 40,000/s with a site down | collapsed (`record-cache.md`) | carried, outside the SLO |

Warm-read p99 on those 4 vCPUs stayed at 6-25 ms after the backlog had gone.

While thousands of renames are refused, the creates of their temporary files and the refusals take most of the lock. With a turn of
250 ms, successful renames fell from 60 to 11 a second, which is one per turn and mount. A turn now ends after 100 ms.

`node_share 2700` did not collapse on a quiet host, and the random faults with seed 88301 passed on the VM, both before this change.

## Large files

With the lock out of the way, 6,000 threads reached `read` with 1 MiB each. `overload-large.yaml` at 300 on the VM:

| Shedding | Lowest share of the peak | Back after | A mount's memory |
| --- | --- | --- | --- |
| Of a descriptor's first read, in the client | 38, 58% | over 9 s | 950-1,258 MiB |
| Of opens for reading | 30-55% (five runs) | over 9 s | 1,234-1,318 MiB |
| Of all opens, while requests are slow | 73% | 9 s | 844 MiB |
| **Of all opens, behind 128 requests** | 55, 79% | 8, over 9 s | 711-743 MiB |

Shedding only reads filled the threads with writers, which cost ten times as much and delay the readers of their files. The
third row oscillated: the queue made requests fast, so the limit lifted and the whole queue entered. What remains is the cost
of refusing, about 0.6 of the 4 cores in the mounts.

The second row also reproduced the empty file of `admission.md`, in three runs of three. Writers waited for the inode's lock
behind another descriptor's slow write, and the mount looked only at the thread that had opened the file. It now considers every
write of that inode, and shares no pending file while requests take over a second. Two runs then had none.

## The generator

With the walks its dispatcher fell 1 to 3 s behind at the start of an overload. I infer that its new threads waited for
`mmap_lock`, which a starved mount thread holds while it reads a path. It now starts its threads before the run.

## Several commits in one directory at once

One directory takes one `unlink`, `rename` or exclusive create per WAN commit from a mount, however many threads try. The default mode cannot lift that safely. This is
from reading `fs/namei.c` at commit 0000ff2523df and `fs/fuse/dir.c` at 006ff7498fe8 of Linux. Nothing below was built.

`do_unlinkat` and `do_rmdir` call `inode_lock_nested(parent, I_MUTEX_PARENT)`, which is `down_write`, and `do_renameat2` calls `lock_rename`. They release the lock after the file
system's method has returned, and `fuse_unlink` and `fuse_rename_common` return with the mount's reply. The lock is taken without asking the file system, so no FUSE flag changes it. The kernel therefore sends a
directory's next change only after the reply to the previous one, and the mount never has two to commit together. That leaves four places for the wait:

| The commit is awaited | Fault |
| --- | --- |
| After the reply | The call then acknowledges nothing. That is `--acknowledge fsync`, and cannot be the default |
| Before the lock, in the lookup of the directory, for the call that the mount reads from the caller's memory | The kernel's checks come later: `mnt_want_write` for a read-only bind mount, `security_path_unlink`, `may_delete`, `is_local_mountpoint`. A call that they refuse would have applied. Another thread can also change the path after the kernel has copied it |
| Between two passes: the mount starts the commit, replies `ESTALE` to release the lock, and delays the lookup of the repeated call (`retry_estale`) | The second pass resolves the path again and repeats every check. If it fails, the caller gets an error for a change that has applied. If the path leads elsewhere by then, a second file is removed. There is one repetition, which the mount may have used already, and a caller of `vfs_unlink` inside the kernel need not make it |
| Under another lock: each caller gets its own inode for the directory | A name has one entry, so each new inode invalidates it, which detaches the mounts below and takes the path from `getcwd`. It does nothing for a path that starts at the directory |

The third also cannot be made safe by only preparing the change in the first pass: the decision in the second would need the same round trip to be durable.

So the limit stays for ordinary calls. [Direct calls](direct-names-and-counters.md) take no such lock.
With 64 threads of one Python process on 10 cores and 20-40 ms between the sites (`scripts/large-trees.py MOUNT contention`, one run):

| In one directory, each second | Ordinary calls | Direct calls |
| --- | --- | --- |
| Replacements by a new file and a rename | 12 | 698 |
| Removals | 25 | 1,528 |
