# Commit protocol

## Problem

A read must be linearizable without leaving its site. A commit therefore cannot be acknowledged until every site that
may answer reads knows of it, which costs at least one round trip to the farthest site: 30, 40 and 40 ms from sites 0, 1
and 2 at round trips of 20, 30 and 40 ms. The question is how close to that a protocol on ordinary Raft can get.

## Options

| Option | Round trips | Status |
| --- | --- | --- |
| A Raft group per shard, with two-phase commit | 2 from most sites, and a key stays locked across the WAN | Not built |
| Merged streams; a member reports a batch when the leader announces its commit | 2 | `commit_mode: raft` |
| The same; voters tell each other what is durable and learn commits themselves | 1.5 | `commit_mode: notices` |
| The same; a member marks a batch's keys pending on receipt, and reports that | 1 | `commit_mode: receipt`, now the only mode |

The three built modes differ in two lines: whether a voter sends durability notices, and whether a receipt names a feed's
last entry or its last committed entry. No traffic is known on which the slower two win, so they were
removed. `df2fb8d` is the last commit with them.

## Decisions inside the chosen protocol

- **A roster member is a process, not an executor.** One lease and one receipt per stream cover all of its partitions.
- **Joining needs no command of its own.** Each batch carries the map version that its leader knew. A process calls a
  batch stable only if it has that map, and a new member answers only after applying a batch that was cut after its join.
- **A pending mark outlives its batch.** Removing the mark when a new leader overwrites the entry looks right and is not:
  a third leader can restore the entry, and the old receipt then counts. Marks go when the log is applied past them.
- **Executors read a feed, not the Raft log.** A feed fills from the local voter or from any peer. One mechanism serves
  nodes that do not vote, a cut link to a leader, and catching up.
- **The Raft ID is the disk's ID.** An empty disk is a new voter without any special case. A rolled-back disk is found
  because every packet carries the sender's count of log writes, and peers store the highest that they have seen.
- **Elections are timed outside the library.** Its timeouts come from an unseeded generator, which a simulator cannot
  replay. Voters campaign in rank order, best log first.
- **The overlay is both write buffer and history.** Pebble lags five seconds behind, so a snapshot needs no undo log and a
  hot key is written once per checkpoint. The cost is that the log is kept that much longer.
- **A lookup returns inline bytes** unless the asking node has that revision. Fetching them through a home would add two
  hops to every read of a recently written object. This was reasoned, not measured.
- **Creating a parent directory needs no verdict.** It cannot fail, so the marker's partition only waits for the outcome
  when the marker is absent. Creates in one directory do not wait for each other.

## What failed

The first 810 MiB preload, on a host that was stealing about half of the CPU, never finished: the control group reached
term 20 within 20 s and members were evicted in turn. Reading the code showed three ways in which delay added load:

- a feed without progress for one heartbeat asked for a new 4 MiB window, per stream, ten times a second;
- any change of the nearest leader sent every waiting transaction again, up to 64 MiB per node;
- a transaction that waited 300 ms in a leader's queue was sent again every 300 ms.

Subscriptions now restart every fourth heartbeat with 2 MiB, a transaction is sent again only on a new term or with
exponential backoff, and a node admits 4 MiB. The three changes were made together, so their separate effects are unknown.

## Measurements

Nine nodes and the generator on one 8-vCPU AMD EPYC virtual machine, 300 puts and 300 gets of 1 KiB a second on 3,000
keys, 8 s a run, modes alternating. Cells are commit p50 over all sites in ms, one per run, at a 3 ms batch interval.

| Mode | Machine 1 | Machine 2 | Gain of the step, median |
| --- | --- | --- | --- |
| `raft` | 73.7, 89.1, 79.4 | 86.5, 84.0, 79.1 | |
| `notices` | 57.1, 63.1, 60.0 | 59.1, 61.4, 58.4 | 22 ms |
| `receipt` | 43.7, 48.5, 45.1 | 51.7, 45.5, 48.9 | 13 ms |

The batch interval, in `receipt` mode on machine 1. The 4 ms runs came later and did not alternate with the others.

| Interval | Commit p50, ms | Cluster CPU, s in 8 s |
| --- | --- | --- |
| 3 ms | 44.1, 44.1 | 38.8, 40.4 |
| **4 ms** | 46.8 to 47.2 (five runs) | 30.7 to 36.1 |
| 5 ms | 48.6, 48.4, with sites 1 and 2 at 50.0 to 50.2 | 23.4, 27.5 |
| 8 ms | 48.4, 48.4 | 23.7, 25.4 |

4 ms is the longest interval tried that keeps every site under 50 ms. That 8 ms equals 5 ms in both columns is
unexplained.

A wrong guess: the fixed cost of 72 packets and 9 syncs per interval was estimated at under one core, and it is three to
five. A third of a profile is system calls. [The relay tree](relay-tree.md) replaced that exchange.

## What many seeds found

About 7,000 simulator seeds beyond the fixed set gave two runs in which no replica of a partition could ever catch up.
Both had a kill of every process followed by a power loss. After the kill an executor reported its recovered checkpoint
as durable without flushing it, the log was truncated on that report, and the power loss then took the checkpoint. An
executor now flushes its store when it opens it. Fewer than one seed in 3,000 showed this.

Three of about 31,000 further seeds made Raft panic. A disk was restored twice, and the second copy came from the abandoned
history, with a higher write count than its peers remembered. A count does not identify a history. A heartbeat that
commits beyond a voter's log now counts as proof of a rollback, and a heartbeat commits only a log that ends in its term.

With a site plus a node down the log could fill before the lost executors were replaced. The first response was to let the
simulator's commit check retry on `ErrOverloaded`; review found that this only hid a write outage, and the check was
restored. Copying once a node is marked down, after 2 s, was still too late for seed 7161. Copying once it is silent and
revoked passes.

With the strict check, 5 of about 10,000 seeds still see a write refused because the log is full: 172032, 232042, 310004,
313019 and 338014. Their cause and its fix are in simulator.md.
