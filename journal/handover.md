# Handing over a stream

## Problem

The merge waits for every stream, so a planned change of leader stalls all writes. When a site returned and took its
stream back, the other sites' commits had a p99 of 112 to 136 ms for that second, against a limit of 100 ms.

## Options

The slowest write in the surviving sites while a site returns, in the simulator, at round trips of 20, 30 and 40 ms. An
undisturbed write takes up to 50 ms. The last two rows are 40 runs each: 10 seeds after a crash, a pause, a partition and
a wipe.

| Option | Slowest write, median / maximum |
| --- | --- |
| The library's transfer: wait for the successor's log, order it to campaign, probe the followers | 140 ms / not recorded |
| The order follows the last append, and a new leader sends before its probes are answered | 80 / 93 ms |
| **The same, after the leader has closed its stream ahead** | 50 / 71 ms |

Closing ahead is an empty batch stamped about 300 ms in the future. The merge then needs nothing from that stream until
after the election, and coordinators send their transactions to another.

- The batch is marked. Every process otherwise moves its log clock to the highest timestamp that it sees, and the other
  streams would jump past it at once.
- The transfer waits until the batch is committed. A successor could commit it only after its election.
- Once the timestamp has passed it counts like any other, because a gate's floor or a member's join may name it.

The slowest write of a rolling restart fell only from 148 to 131 ms, so most of that has another cause.
