# Overload

## Problem

At 3, 10 and 30 times capacity, successful throughput must stay above 70% of its peak, and leases must keep being
renewed on time.

## Setup

The metadata service did not exist yet, so these figures come from two processes: the real object server and
transport on one core, with the in-memory store of `client/clienttest`, and an open-loop generator using the real
client on 8 to 20 other cores. Each lookup and commit ran a fixed busy loop, so that a generator could reach 30 times
capacity (about 12,000 operations/s with 8% writes), and commits waited 45 ms. Steps lasted 4 s, of which the last 3
count. The machine was shared. "Late" is the worst lateness of a 20 ms sleep in the server, a proxy for a lease timer.

## Options

Successful operations/s with one client; in brackets with 30 clients.

| Design | 1x | 3x | 10x | 30x | Late |
| --- | --- | --- | --- | --- | --- |
| 1. Node limits by count and bytes; client windows narrowed by rejections | 12,000 (7,100) | 5,800 (4,500) | 1,100 (70) | 0 (800) | 140 ms (510 ms) |
| 2. Also: the reader goroutine yields; read and commit windows follow probe delay | 10,200 (5,000) | 8,200 (3,100) | 7,000 (520) | 6,700 (14) | 8 ms (27 ms) |
| 3. Also: flush before yielding; one shared delay window; narrow while a probe is overdue | 11,200 (9,700) | 11,200 (9,700) | 11,800 (10,300) | 11,800 (11,300) | 6 ms (10 ms) |
| 4. Also: up to 1,024 calls wait for a full window | 10,800 (9,200) | 10,600 (9,900) | 11,500 (10,400) | 9,700 (2,300) | 8 ms (19 ms) |
| 5. Also: stop waiting once a waiter has given up (chosen; worse of two runs) | 11,400 (10,000) | 11,700 (10,400) | 11,100 (10,000) | 11,600 (10,400) | 6 ms (10 ms) |

Where throughput collapsed (designs 1, 2 and 4) the generator also fell behind its nominal rate, because waiting
calls piled up in it. The changes within one row were measured together, not separately.

With commits only (capacity about 3,600/s), design 1 fell to 850/s at 10x and to 0 at 30x, with a timer 4 s late.
Design 5 gave 3,550 to 3,940/s at every step. In the step after the overload, p99 was back under 10 ms for reads and
55 ms for commits from the first second that counted. The server's memory stayed under 125 MiB.

## What was wrong

- **Counting requests does not bound a CPU queue.** The limit has to admit thousands of commits that wait for the
  WAN, and the same thousands can be runnable at once. A warm read is never counted at all: its queue is the socket.
- **Latency cannot be the client's signal**, because commits and contended reads wait by design. A probe on the same
  connection needs no work, so its round trip is the queue alone. Under design 5 the node rejects almost nothing.
- **Yielding made 30 clients worse at first.** The transport holds replies back until its read buffer is empty. A
  reader that yields takes seconds to empty it, so the node looked paused and clients duplicated their requests.
- **Separate delay windows changed the mix.** Reads were cut while commits stayed at their floor, so writes rose from
  8% to 31% of the successes.
- **Always waiting for a window** spares a closed-loop burst, but raised p99 from 55 ms to 1 s under sustained load.

## Cost on the warm path

Reads of 1 KiB with no busy loop, server CPU for each read, two alternating runs: at 20,000/s, 12.9 and 13.6 µs under
design 1 and 16.1 and 11.7 µs under design 4; at 50,000/s, 8.4 and 8.9 µs against 9.0 and 8.6 µs. The difference is
within the noise. p50 was 0.19 to 0.39 ms. These exclude the real lookup.

## On the real cluster

Nine processes confined to 2 or 4 cores. The design above did not survive. Each row is one run on an 8-vCPU machine.

| Finding | Change | Result |
| --- | --- | --- |
| Commits that waited filled the client's delay window, and throughput stayed near 16,000/s for 5 s | The window counts only requests after the newest answered one | Not isolated. With a starting limit of 8,192 it was worse, so it starts at 1,024 |
| The booking preload caused 38 elections and 30 revocations | A node paces its submissions by their lowest latency | 4 and 2, all in the first 5 s; the limit now starts at its minimum |
| With `memory_limit: 512MiB` the live heap reached the limit and the collector ran continuously: 130,000/s fell to 10,000 | The log, history and dirty records follow the limit | With the paced checkpoints that landed too: no election at 240,000/s on 2 cores with 1 GiB |
| 1 MiB objects at 100 times a light load: no successes for 10 s | Replies reserve room on their connection; a transfer waits for half its time at most; streams yield every 256 KiB | 500/s sustained on the 32-vCPU machine's 4 cores |

The last case still causes elections or evictions in most runs (0 to 18 log lines). Nothing limits the share of a
saturated processor that transfers take. A node-wide bound that follows the node's own scheduling delay is the next thing
to try. A preload on 3 starved cores caused them too.
