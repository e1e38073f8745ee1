# Transport

## Problem

Every read and commit crosses the transport several times, and the headline is operations per CPU second. On the
development machine (KVM guest, AMD EPYC) a 1 KiB TLS echo with one call in flight costs about 70 µs of CPU, almost all
of it in two loopback writes and two wakeups. With 256 in flight it costs about 11 µs. So the cost is the number of
socket writes and wakeups, not encoding or encryption. gRPC was rejected before any code was written, on an earlier
measurement of 20-30 µs of server CPU per unary call against about 1 µs for a pipelined frame without TLS.

## Who writes to the socket

`BenchmarkEcho`, 1 KiB, both ends in one process with 4 Ps. Cells are CPU µs per call for both ends, the range of three
alternated runs of 0.5 s. Other work kept about 10 of 32 cores busy. Each variant changes one thing.

| Variant | 1 in flight | 16 | 256 |
| --- | --- | --- | --- |
| Kept: an isolated message is written by its sender, a burst by the writer goroutine | 66-77 | 17.6-18.3 | 10.6-13.1 |
| Always the writer goroutine | 76-83 | 15.7-17.0 | 10.9-13.2 |
| Always the sender | 69-74 | 35-38 | 14.7-16.1 |
| No corking while the reader dispatches a batch | 75-79 | 23-26 | 12.4-13.4 |
| Ordinary system calls instead of raw ones | 82-87 | 22-25 | 12.0-14.9 |

The handoff that an inline write avoids is worth about 10 µs, less than I expected, and at 16 in flight the writer
goroutine alone is about 8% cheaper than the hybrid. The hybrid stays because most of a node's connections carry one
message at a time. The variants are one-line changes in `sendqueue.go` and `socket.go`.

A sender must never block, and `crypto/tls` writes synchronously. So the `net.Conn` beneath TLS only collects
ciphertext, and the transport then attempts one non-blocking `sendto`. This also puts all of a batch's 16 KiB records
in one system call.

## Timeouts

One timer per connection scans its pending calls, at most every 5 ms. Liveness probes are counted (8 at 250 ms) rather
than timed, so a process that resumes from a pause does not close its healthy connections. An idle connection has no
timer and no send buffer. A reply that does not fit in the queue becomes `ErrNoReply`, not `ErrOverloaded`, because the
latter promises that nothing was applied.

## Injected faults

- Control is a memory-mapped file. An RPC cannot reach a paused process, and a polled file leaves a window after
  `dev fault` returns.
- Delay is applied by the sender, in slots of 500 µs, so the frames of one slot share a write. One timerfd per process
  drives it. A configured 30 ms measured 30.8 ms under the race detector. Runtime timers were not tried: they were known
  to overshoot by 0.3-0.7 ms each way.
- A cut holds frames instead of dropping them. Dropping would create gaps inside one connection, which TCP never does,
  while holding delivers very late messages after a short cut, which TCP does.
- The handshake is not delayed, so reconnection in a development cluster is about 3 round trips faster than on a real WAN.
