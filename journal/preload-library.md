# The preload library

## Problem

Python's `open(path, "rb").read()` sends the mount eight requests. Direct calls need at most one, but only programs that are
written for them use them.

## Result

A hot file of 2 KiB in a Python loop, three alternating runs of 1.5 s on a shared 32-core VM, with nine nodes and the default
round trips. CPU per read:

| Variant | Caller, µs | Mount, µs | Requests | Both, against ext4 |
| --- | --- | --- | --- | --- |
| ext4 | 13.2, 15.3, 13.7 | | | 1 |
| Mount | 147, 140, 81 | 356, 363, 263 | 8 | 25 to 38 |
| Mount and library | 12.0, 12.0, 11.3 | 3.0, 2.8, 2.1 | 0.005 | 0.97 to 1.14 |

With the `F_GETFL` check below, on a separate 8-core VM, the library took 17.7, 15.3 and 16.2 µs in all, and ext4 13.4, 11.4 and
11.5: 1.32 to 1.41 times. The nodes' CPU for renewing the lease is not included.

`booking.yaml` has no valid figure here. On that VM, with a site killed after 4 s of load, runs at 6,000 operations/s were void
with and without the library, because the generator fell behind. The warm read's median was 0.26 ms against 227 ms, in one run each.

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What does `open` return? | `O_PATH` on the link `/proc/self`. Unwrapped calls fail, and it needs no state | Invented numbers; `/dev/null`, which reopens as an empty file; a duplicate of a private descriptor, which the program may close |
| When is a read validated? | At every call, with the mount's rules for passes and for the size that `fstat` saw | A snapshot at `open`, which would be stale on a descriptor that nginx caches |
| Relative paths | A call file for each working directory, found by a `statx` that sends no request | Wrapping `chdir`, which libc also calls internally; `getcwd`, which is outdated after a rename in another site |
| How does a rewrite keep its file? | The put is conditioned on the version at `open`. After a conflict the library reopens that file and writes through the kernel | A put by path, which would recreate a renamed or unlinked name |
| New files | The kernel | Buffering, which would hide the name from the mount's other processes |
| A rewrite outgrows its buffer | The real descriptor's first number stays open until the program's `close` | Closing it after `dup3`: every close commits, so readers would see half a file |
| Threads during a reconnection | Descriptor numbers and the segment's address are reused in place | A read lock around each call, which a commit would hold for 40 ms |
| Permission is revoked after `open` | `EACCES` | A reopen that skips the check, whose handle would outlive the process |

## What failed

- Python's rewrites took ten requests, because its `open` calls `fstat`, which made the descriptor real. The library now answers
  that before the first write. After the last write it cannot, since the commit chooses the time.
- A `close` that bypassed libc made the library serve the old file on a reused number. Each call now checks `F_GETFL`.
- That answer to `fstat` reported a time which the later real `open` replaced: 1 of 600 differential programs. The real file now gets it.
- Making a descriptor real closes a duplicate, which released the process's `fcntl` locks: 2 of 1,000 programs. The first lock
  now ends the use of placeholders.
- nginx with `open_file_cache` revalidates by a `stat` of the path, which the library answered without telling the descriptor or
  the mount. 505 of 899 responses were a prefix of a longer version. Now placeholders learn the size, and the first `stat` of each
  version goes to the kernel if a real descriptor may exist: 0 of 1,606.
- A lock from before an `exec` was released. Such a lock needs an inherited descriptor, so those files are left to the kernel.
- A later mount hid nothing. Each path now costs a `ppoll` of the mount table. The figures above are from before that.

## Buffered rewrites were removed

The library kept a small rewrite in its own memory and committed it at `close`, in two requests. The mount did not know of it. So other
descriptors read the old content, the `close` dropped what they had appended, and a killed service lost its whole log.

| Option | Outcome |
| --- | --- |
| Make the rewrite real before the process's other calls | Misses other processes, and `SIGKILL` |
| A buffer in memory that the mount shares | The mount must still learn of the `open` and of the process's end, which a real descriptor already tells it. It would save one request |
| Leave every write to the kernel | Chosen. It deleted about 180 lines |

A truncating `open` first makes the process's placeholders of that file real, since a later real `open` would wait for the rewrite's close.
