# `..` after another mount has moved a directory

## Problem

The kernel follows `..` by its own entries and sends no request for that step. A process in `x/d`, which another mount had moved to `y/d`, read `x/f` for `../f`.
The next component is a request, but it equals any other lookup in `x`.

## Decision

A path can only start at a working directory or a descriptor. `chdir` sends `ACCESS` and `open` sends `OPENDIR`, so the mount knows these start directories. A request on a
directory above one of them passes at once if the cache shows, under its lease, that the directories in between are in place. Otherwise the mount inspects the caller. If its path is relative, has `..` itself or in a link that the thread has just read,
and starts below the request's directory, `statx` of `/proc/PID/cwd/..` gives the kernel's parents without a request, and the store gives the true ones. A difference is `ESTALE`.

A mount without start directories pays one atomic load for each request. The cost of the other cases was not measured. No request ends the use of a working directory, so
while inspections occur, a scan of all threads every 2 s drops the unused ones.

| Option | Verdict |
| --- | --- |
| Inspect every lookup | Also covers `O_PATH`. But the caller must have blocked first, which under load takes milliseconds, and every get would wait for it |
| A counter of directory moves, under a lease | Each client would have to write one shared key in every move, and a change would not say which directory has moved |
| Look up the new path, so that the kernel's repetition gives the right answer | After a failed revalidation the kernel first repeats the `LOOKUP` in the same former parent. With its tree repaired, that request looks legitimate and gets the wrong answer. So does that of any other thread that has already passed `..` |

**Wrong guess:** that any relative path which reaches an ancestor has come by `..`. A rename has two paths, and `TestLookupAfterRenameRepairsWorkingDirectory` failed. So did the differential
test, until the check was limited to as many ancestors as the path has `..`.

A review found two gaps in the first version. A descriptor from an earlier worker was not counted, so the scan also reads descriptors while an inherited directory is in the set. And another process's
lookup of the new name can move the entry between a thread's `..` and its next request. So for 5 s after such a move, the former ancestors refuse one walk of each thread that starts under
the moved directory. The kernel repeats that call, and gets the right answer. A thread that is preempted for longer is not covered.

A failed revalidation drops the name and detaches the mounts on and below it. `fuse_dentry_revalidate` spares them only for `ENOMEM` and `EINTR`, and runtimes repeat a call after
`EINTR` without end. So such a name gets `ENOMEM`.

## What stays

- `open("..", O_PATH)` sends no request.
- An `O_PATH` open of a directory sends the same `LOOKUP` as each path that passes through it, and so does a path through `/proc/PID/fd`. Only an inspection of every lookup would find those starts.
