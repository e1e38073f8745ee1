# The Go runtime's preemption signal canceled a call on the mount

- **Found by** one failure of `TestConcurrentReplacementsNeverTear`: a `close` gave `EIO`, and the mount logged a canceled commit.
- **Cause.** The kernel sends an interrupt for any signal with a handler, and the mount canceled the request one second later. The Go runtime
  sends `SIGURG` to a running thread, which may just be entering a system call, and any thread can get `SIGCHLD`. A stall of a second did the rest.
- **Fix.** After that second the mount reads the thread's pending signals from `/proc`. While these are only `SIGCHLD`, `SIGURG` and `SIGWINCH`,
  it looks again each second, because a later `SIGTERM` sends no second interrupt. A wait for a lock still ends at once, and the kernel restarts it.
- **Test.** `TestPreemptionSignalDoesNotCancelCommit`.
- **Cost.** A handler of these three signals runs only when the call ends, as with a local disk.

The failure was reproduced by stopping all nodes for 1.35 s of every 3.35 s, with a `SIGURG` to each thread of the test during the stop. Each row is four runs.

| Calls that ignore these signals | `close` with `EIO` | `open` with `EINTR` | Failed runs |
| --- | --- | --- | --- |
| None | 37 | 27 | 4 |
| `close` and `fsync` | 0 | 30 | 4 |
| All | 0 | 0 | 0 |

**Wrong guess.** The first fix covered only `close` and `fsync`, on the theory that any other call can be repeated after `EINTR`. But a canceled `rename`, `mkdir` or direct commit
has an unknown outcome, so a Go program got `EIO` from its own runtime.
