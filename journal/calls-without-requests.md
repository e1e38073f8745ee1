# Answers for which the mount lacks a request or a record

The manual admitted four such cases. These are now right, or an error:

| Case | Decision |
| --- | --- |
| A removed directory showed the mode that the mount last saw | `ESTALE` once its stored attributes are gone. Another mount may have changed them before or after the removal, so even a mount that has seen the stored copy cannot keep answering from it. Lookups in it still give `ENOENT` or `EACCES` |
| io_uring opened a FIFO against its mode, and a file against `fs.protected_regular` | `EPERM` for every lookup of such a file by io_uring. The kernel opens a FIFO without a request and removes `O_CREAT` from that of a file, so only the system call has the flags, and a ring hides them. A thread of io_uring shows its creator's system call in `/proc`, with zeros for the stack pointer and the program counter. It was taken for that call before |
| `O_PATH`, `open_tree` or a bind mount gave a way to open such a FIFO later | `EPERM`, except for its owner |
| A user who could only read a FIFO reopened it for writing through `/proc/PID/fd`, or the reverse | `EPERM` for the first open, except for its owner. This was first listed as impossible, which a review refuted. It costs the readers of another user's FIFO with the default mode 0644 |
| `df` showed no usage under a credential with a prefix | Nodes give every credential the store's totals. Usage by prefix needs counters in the executors |

## What stays

`getcwd` and a FIFO's reopening both returned within a millisecond while the mount process was stopped with `SIGSTOP` (Linux 7.3), so
they send no request.

- **`getcwd` after another mount has moved the directory admits no error.** The kernel builds the path from its own entries. For a paused
  mount, a run with the rename and a run without it are the same. The only remedy is that a rename waits for every mount that has the
  directory, and a paused mount would then block it for good.
- **A FIFO that another user has opened can be reopened with wider access.** `fuse_permission` returns 0 for it without a request, FUSE has no
  `d_weak_revalidate` for the jump through `/proc`, and `fifo_open` is not a method of FUSE. The mount gets one `LOOKUP`, whether the owner keeps the descriptor
  or passes it on, and an owner must be able to open its FIFO. The mount option `default_permissions` would make the kernel check, but `fuse_perm_getattr` then sends, for each component of every path, the
  same `GETATTR` as `stat`. Each lookup would wait for the times of its directories and be a condition on them in a view, or need an inspection of its caller. An invalid owner makes `inode_permission` refuse writers, but all of them, since a pipe has one inode.
- **`..` in a moved directory** now gives an error in most cases: [former-parents.md](former-parents.md).
