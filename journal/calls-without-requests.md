# Answers for which the mount lacks a request or a record

The manual admitted four such cases. These are now right, or an error:

| Case | Decision |
| --- | --- |
| A removed directory showed the mode that the mount last saw | `ESTALE` once its stored attributes are gone. Another mount may have changed them before or after the removal, so even a mount that has seen the stored copy cannot keep answering from it. Lookups in it still give `ENOENT` or `EACCES` |
| io_uring opened a FIFO against its mode, and a file against `fs.protected_regular` | `EPERM` for every lookup of such a file by io_uring. The kernel opens a FIFO without a request and removes `O_CREAT` from that of a file, so only the system call has the flags, and a ring hides them. A thread of io_uring shows its creator's system call in `/proc`, with zeros for the stack pointer and the program counter. It was taken for that call before |
| `O_PATH`, `open_tree` or a bind mount gave a way to open such a FIFO later | `EPERM`, except for its owner |
| `df` showed no usage under a credential with a prefix | Nodes give every credential the store's totals. Usage by prefix needs counters in the executors |

## What stays

`getcwd` and a FIFO's reopening both returned within a millisecond while the mount process was stopped with `SIGSTOP` (Linux 7.3), so
they send no request.

- **`getcwd` after another mount has moved the directory admits no error.** The kernel builds the path from its own entries. For a paused
  mount, a run with the rename and a run without it are the same. The only remedy is that a rename waits for every mount that has the
  directory, and a paused mount would then block it for good.
- **A FIFO that is reopened through `/proc/PID/fd` with wider access is open by choice.** It was first listed as impossible, which a
  review refuted. The mount could refuse the first open of a user who may only read or only write it, but that breaks every reader of
  another user's FIFO with the default mode 0644. `default_permissions` would make the kernel check, at 9 messages for each get instead of 6.
- **`..` in a moved directory is open too.** The next component is looked up in the former parent, which is a request. It can be told from
  any other lookup there only by reading the caller's path and working directory, at the first lookup of every call.
