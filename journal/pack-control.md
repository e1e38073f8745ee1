# When packs begin, and whom they admit

## A step of the rate

`TestValuesLeaveTheLogOnlyUnderLoad` measures 1.5 s after a step to 3.6 times the limit, and one more byte in a report made it fail. I had taken that for an unstable controller. It was an open loop.
The meter compared the bytes of a fixed window of 500 ms with the limit, and needed 16 transactions. So half a second to a second of the limit entered the log before any value was packed, depending on where
in its window the step fell. The links carry little more than the limit, and every later commit waited behind those bytes, packed or not. The coordinators' queues stayed empty: their initial limits add up to 9 MB.

A leaky bucket at the limit now runs beside the meter. A transaction is packed if it would wait there for over 100 ms behind at least three others. Seeds 1-4 of that scenario, in intervals of 250 ms after the step:

| | First packs | Highest p99, ms | p99 back at 130-145 ms after | Time without a lease, worst interval |
| --- | --- | --- | --- | --- |
| The meter alone | 7-12 in the first interval | 636-850 | 1.0-1.25 s | 10-25% |
| **With the bucket** | 73-81 | 198-316 | 0.25-0.5 s | 1-5% |

| Option | Assessment |
| --- | --- |
| A shorter window | The meter's state lasts, so each random burst would pack everything for a window. The bucket's verdict ends 100 ms after its cause. Not built |
| Charge the bucket only for what stays inline | The log then runs at its limit until the meter reacts, and drains nothing. Not built |
| The rate of the whole log, which would tell a step from one client's burst | A gated executor gets filtered entries, and learns of a backlog only behind it. Not built |
| Pack what waits in the coordinator's queue | The queue was empty |

The cost: in an idle large cluster, a burst of over 100 ms of one coordinator's share now has its tail packed, which adds a round trip between sites. That share is 41 KB with 72 coordinators and the default limit.

## Rejection after the pack

On 900 nodes 360 MB/s were packed for 190 MB/s of committed values. In a sustained overload a coordinator's queue rejects whatever has waited for 100 ms, and a pack precedes the queue.

| Option | Assessment |
| --- | --- |
| Hold the admission while the pack is written | The limit aims at 150 ms in flight. With a pack of 100 ms inside that, it would always fall to its minimum. Not built |
| Reject before the pack while the oldest waiter is older than 100 ms | That reopens only when the queue is empty, and the next transactions then take a pack's time to arrive. Not built |
| Exempt only packed transactions from the 100 ms | They would lengthen the queue until every unpacked one is rejected. Not built |
| **While packs are pending, reject on arrival if as many transactions are queued or being packed as are in the log** | No other wait is cut short then. As before, nothing is shed until a wait has reached 2 s, so a failover's backlog is kept |

`TestOverloadedCoordinatorPacksOnlyWhatItCommits`, seeds 1-3, 500 transactions offered in 2 s:

| | Packed | Committed |
| --- | --- | --- |
| Before | 497-504 | 198-216 |
| **After** | 195-199 | 196-199 |

In a model of the queue alone, with 80 ms in the log and packs of 40 or 120 ms, the log stays full at 1.5 and at 10 times its capacity, and nothing is rejected late. With packs of 400 ms it carries 84-91%,
and at ten times the capacity two fifths of the packed transactions still time out. The model lacks the bound of 2 MiB on pending packs.
