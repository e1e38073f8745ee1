# Handing a mount over to another executable

**Problem.** An upgrade unmounted, which breaks descriptors, locks and containers' bind mounts. Crash recovery keeps the
kernel connection, but fails the running calls and loses drafts, locks and views.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who runs the new code | The supervisor gets the executable as a descriptor, starts a worker from it, and then calls `execve`. The process ID and control group stay, and the file may be in another container | A new process tree that takes the connection: a service manager would have to follow it. It alone could survive the deletion of the CSI mounter's pod |
| How it is requested | A Unix socket, with `SO_PEERCRED` | An attribute or ioctl on the mount: root in any container with a bind mount could run a program on the host |
| What passes | One encoding of the object graph, written during the pause. Each type has one function for both directions | Records that are kept current, as for a crash: a cost on every call. Committing the drafts first: it publishes half-written files |
| Running requests | They finish, and new ones are deferred. A lock wait returns `Deferred` and runs again | `Stop`, which cancels them and cannot be undone |
| Deferred requests | Over io_uring they stay in the ring memory. From `/dev/fuse` they pass as bytes, and both workers share one open device | `FUSE_NOTIFY_RESEND` needs Linux 6.9, and already means "fail this request" |
| Shared memory | Closed; readers attach again | Passing it on: its entries depend on the old client's leases |

The successor fills new crash records, so their layout still needs no version.

## Measurements

One 8-core VM ran nine nodes, three mounts and the generator, with round trips of 20 to 40 ms. The workload is
`booking.yaml` with a tenth of its keys, for 18 s with six handovers. Every history was clean.

| Load | Pauses, ms | Failed operations |
| --- | --- | --- |
| None, new mount, `/dev/fuse` and io_uring | 0.7 to 1.3, and 2.4 to 4.3 | |
| None, after reads of 48,000 files | 16 to 24 | |
| 64 MiB uncommitted in 500 files | 177; 457 before the buffer was allocated at once | |
| 2,000/s, io_uring | 13 to 60 | 0 of 36,000 |
| 2,000/s, `/dev/fuse` | 16 to 46 | 0 of 36,000 |
| 10,000/s of direct calls, CPUs saturated | 28 to 265, and at least 8 abandoned pauses of 150 to 600 | 1,558 of 180,000, all rejected as overload |

The last row had no failure without handovers. A saturated host cannot absorb the backlog and the empty cache.

## What failed

About 90 of the mount's tests ran once with a handover 20 ms after each previous one, 4,000 in all. Besides the tests that
read the worker's counters, three failed:

- A pause counted as overload, which restarts a reader's wait for an idle writer. That wait prevented the drain, so the
  next pause restarted it, until the call timed out. A pause now only suspends the count.
- A path through moved directories got `ESTALE`. `nextMoveAt` and `latestLookups` had been omitted as mere predictions.
- A sequential read of a file that was replaced twice depended on the old client's cache. That remains: it gets `ESTALE`.

A SIGTERM in the milliseconds around the supervisor's `execve` is lost, or ends only the supervisor. The Go runtime
unblocks that signal at its start, so a signal mask cannot bridge the gap.
