# Writes in a site of 39 metadata nodes

## Problem

On 900 nodes with a site down, `189af7c` stopped at 45,000-50,000 commits a second, with a p50 of 1.6 s. The median executor had 2.6 of 5 vCPUs
idle, and the voters 2.2. At 15,000 commits a second a voter already made 11,000 socket writes a second, and 72 coordinators wrote 4,700 packs of 4.4 KB.
About 15% of the machines lost half of their processors to their hosts at any time.

## The model

`TestScaleModel` with 39 metadata nodes a site and 60 partitions, links of 550 MB/s and 22,000 packets a second, 3 ms inside a site, and values in the log. Every seventh
executor pauses for up to 30 ms, two thirds of the time. It has no CPU time and no cache leases. It reproduced both the packets and the limit, so those are
in the protocol. Each cell is one seed and one second, after one second of load. Each row includes those above it.

| Change | Relay voter's packets/s at 15,000 writes/s | 60,000 offered: committed; p50 / p99, ms | 104,000-120,000 offered |
| --- | --- | --- | --- |
| None | 14,300-16,000 | 24,600; 742 / 1,291 | |
| A window of 100 ms | | 30,000; 765 / 1,157 | 28,900 |
| Verdicts in the rounds' packets | 6,500-6,600 | 72,000 with the backlog; 172 / 401 | 38,500 |
| Leaders paced at 96% of the link | | 71,500 with the backlog; 174 / 401 | 13,900-22,100 |
| No verdict goes through the relay by itself; paced at 67% | | 70,000 offered and committed; 91 / 139 | 91,600, on 21 nodes a site |

The roofline is the relay voter's link: it sends half of the log to its sibling and one and a half times the log to its executors, so 550 MB/s carry 125,000 writes
of 2.2 KB with no other packet. The model charges 45 µs for each small one, which leaves about 90,000.

With the packs below and a `voter_bandwidth` of 400 MiB, 33 metadata nodes a site took a step from no load to 120,000 writes a second. They had drained its backlog after 2 s, and then
committed **121,400 a second at 88 / 178 ms**, with no lapsed lease. The busiest voter sent 283 MB/s and 7,300 packets a second.

## Four causes

**The window counted the wrong bytes.** A gated member could have 1 MiB of a stream unacknowledged, measured before filtering, of which it gets a twelfth. Its acknowledgement
waits for its receipt, and so for cache leases of 24 ms. Two streams at 1 MiB in 35 ms are 60 MB/s, and the voters on the machines wrote 59. A window now also covers 100 ms of the log.
That alone gained little, and on links of 75 MB/s it made the failover worse: members lacked their leases for 8.5% of it instead of 5.2%. It needs the pacing below.

**Verdicts were most of a voter's packets,** and more so when it was late. A relay merged its children's verdicts for 1 ms and sent each of 36 recipients a message, so up to 36,000 a
second. Once its queue exceeded the delay before a pull, the executors subscribed, and that queue then stayed at 150-190 ms with a sixth of the bytes.

| Option | Assessment |
| --- | --- |
| A longer hold at the relay | Still one more packet for each recipient and round. Not built |
| Batches of 16 ms | Halves every count, and adds 4 ms and three intervals of gate lease. Not built |
| Fewer partitions | The recipients are nodes, whatever they host. Not built |
| **The packets of the rounds carry them** | One packet from each executor for all its partitions, and none from the relay. The p50 fell from 62 to 59 ms |

A verdict that waited for another transaction also goes ahead directly, to at most nine nodes, or a chain on hot keys would take a round for each step. My first version
sent those through the relay as before, which kept the loop.

**A backlog travelled as one round.** Coordinators admit transactions as earlier ones finish, so after any delay they all send at once. Those megabytes crossed each link of the tree in turn,
and the gate leases behind them lapsed. A leader now cuts at most its share of 44% of `voter_bandwidth`, or without that setting a tenth more than the recent peak. The backlog then
waits in the leader's queue, where it delays nothing else. `TestWritesRecoverFromLossOfLeaderNearTheBandwidthLimit`, seeds 1-12:

| | Seeds that fail | Failover without a lease | Commits in its 2 s |
| --- | --- | --- | --- |
| Before | 8 | 2.0-10.5% | 856-1,891 |
| Paced | 0 | 1.0-2.8% | 1,715-2,125 |

**The coordinators' floor was in bytes, and their costs were not.** A put of 2 KB costs 17,000 for its bytes and 13,000 for its execution, mostly for parent directories
that exist. So the guaranteed rate admitted 58% of its bytes. The execution now counts a quarter there. That is calculated, and was not measured apart.

## Heartbeats (reverted, see the end)

An executor sent 1,170 heartbeats a second, two thirds of its packets apart from lookups. Between two gated executors of a large site it now sends every fifth, and says when the next is due.
Voters get all, so leases and the eviction of a silent node are unchanged. A cut link between two executors is noticed up to 400 ms later, and so is a full inline budget.
In the model an executor's packets fell from 1,760 to 1,010 a second, of which 390 are for the lost site and never leave the machine. With the carried verdicts that is half of the former 2,040.

## Packs

None of these was measured apart on separate machines.

| Seen on 900 nodes | Change |
| --- | --- |
| Executors stored other nodes' packs for 17% of their time, in an earlier run | A pack takes a placement group without metadata nodes. Lower weights would do the same, but move the stored blocks |
| Packs of 4.4 KB, each with four files and eight syncs | The interval stretches to 32 ms until a pack has 64 KiB |
| With 15% of the holders slow, half of all packs have a slow one | The best of four groups by recent latency, so a sixteenth of the packs |
| 137 packs failed a second, and each put its coordinator's values into the log for 1 s | Three successive failures do |
| Every value was packed, and its first read cost a call to the pack's holder | With `voter_bandwidth`, three quarters of the limit stay in the log, smallest values first. A booking's transaction is 30% of the commits and 59% of the bytes |

## The second run, and links that carry less than was set

`08bfc246` had all of the above but the fewer heartbeats. With `voter_bandwidth: 400MiB` it committed 90,000 a second instead of 46,000, and a voter's socket writes fell from 11,000 to about 5,000 a second.
But from 35,000 a second on, a commit took 230-360 ms to execute, at every coordinator of both sites.

- No voter ever sent more than 192 MB/s, and the relays' hosts withheld up to 2 of their 5 vCPUs. Each stream reaches one relay through the other, so one slow relay in each site leaves no prompt quorum.
  That these links were full is an inference, since their round trips were not sampled.
- The coordinators were at their floor, which at that latency is 35,000 writes a second with values and 90,000 with packs. Both are what was measured.
- 60,000 writes a second are below the guaranteed rate, so nothing was packed for 8 s, while transactions queued for 1.2 s.
- At the peak 360 MB/s were packed for 190 MB/s of committed values. A pack precedes the coordinator's queue, which then refused its transactions, and their retries were packed again.

The model with links of 220 MB/s and the same setting, on 18 metadata nodes a site, gives nearly the same figures. So a coordinator whose queue is full now halves its inline rate, at most every 300 ms,
and regains it in 20 s. It does so only above a quarter of the guaranteed rate, because packs add work where bytes are not the cause. Two seconds each, after 3 s of load:

| Writes offered a second | | Committed a second | p50, ms | Execution; queue, ms |
| --- | --- | --- | --- | --- |
| 60,000 | 900 nodes | 35,200 | 1,594 (mean) | 355; 1,243 (means) |
| | The model | 27,700, 29,500 | 1,441, 1,767 | 305; 1,358 |
| | **With the reduction** | 59,900, 59,500 | 88, 88 | 66; 0 |
| 120,000 | The model | 54,000, 54,000 | 2,168, 2,386 | 343; 1,961 |
| | **With the reduction** | 176,400, 186,200, with the backlog of the step | 846, 283 | 172; 0 |

The reduction has not run on separate machines.

## Wrong guesses

- The first suspect was that everybody waits for a starved executor. In the model such executors add 16-21 ms to the p50, through their gate leases, and do not limit the rate.
- I planned to send durability notices ahead of held receipts. They already travel with other packets: slow executors delayed stability, and not execution.
- I expected pacing alone to end the collapse. At 96% of the link it left no room for the small packets.

## What remains

- Every commit waits for the slowest executor that has a gate lease. A gate could refuse one that is always the last.
- A transaction can still be refused after its pack is written. It should be admitted before.
- A voter cannot leave a slow sibling for the root until that is 250 ms behind.
- The root feeds no executor. With a ninth of them, the busiest link would carry 1.83 times the log instead of twice.
- Without `voter_bandwidth`, packing still starts at 28 MiB/s, and takes every value.

## Fewer heartbeats were reverted

Commit `0b9f1913` sent a fifth of the heartbeats between the executors of a large site. With it `TestValuesLeaveTheLogOnlyUnderLoad` fails: 1.5 s after a step from 30 to 1,200 writes a second, commits still had a p50 of 562 ms
with idle links. That cluster is too small to omit a heartbeat, so the change only added a byte to its packets. The slow recovery after a step is therefore probably possible without it, and its cause is not known.
The figures above that depend on fewer heartbeats do not describe the present code.

That cause, and the rejection of transactions after their pack, are in [pack-control.md](pack-control.md).
