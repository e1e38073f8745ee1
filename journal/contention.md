# Sharing one key between three sites

## Problem

A read-modify-write of one key can commit about once per commit latency. The target is 10 commits/s with at least
a fifth for every site.

## Design

Contenders queue on one node of their site (chosen by hashing the key), so each site has one attempt in flight. A
client asks for a turn only for a key that it updated or lost in the last 2 s. A turn protects nothing, so it needs
no recovery, and a transaction takes at most one, so turns cannot deadlock.

## Options

Measured on a model, before the metadata service existed: the real client and object server, and an in-memory store
with the commit latencies of the design (38/45/47 ms for one round trip, 69/79/79 ms for two), in which a read
waits for a write that has reached its site. Eight contenders a site, commits of sites 0, 1 and 2 in 10 s, one run
each. Delays are fractions of the last commit latency, and lie between the read and the commit.

| Delay after a win | Delay after one loss | One round trip | Two round trips |
| --- | --- | --- | --- |
| 0 | 0 | 243, 0, 2 | 139, 0, 0 |
| 0.25 | 0 | 165, 27, 26 | 122, 5, 3 |
| 0.4 | 0 | 86, 63, 63 | 68, 22, 24 |
| 0.5 | 0.25 | 92, 46, 46 | 67, 21, 20 |
| 0.67 | 0.33 | 81, 46, 45 | 51, 25, 23 |
| **0.75** | **0** | **72, 73, 71** | **51, 27, 28** |
| 1 | 0 | 70, 66, 64 | 39, 34, 31 |
| 1 | 0.5 | 68, 44, 41 | 35, 23, 29 |

With the chosen values, two sites commit 17/s (one round trip) or 9.7/s (two), and a site with 20 contenders gets no
more than a site with one (71, 65, 64).

## What was wrong

- **Queues alone starve two sites completely.** The site with the shortest round trips learns of each commit first.
- **I expected to need a rank for every site** (winner last, one loss next, two losses first). Delaying a loser only
  leaves the key idle.
- **A site that always wins never sees a conflict**, so it cannot know that others wait. It therefore delays every
  sixth commit unprompted. That costs a lone back-to-back writer 11% (186 against 210 commits in 10 s).
- **The first version queued every transaction that read a recently updated key**, and each rejection renewed the
  key's mark. One update of a key that all transactions read would have serialized them for good. Now only a
  transaction that writes the key marks it or holds its turn through the commit.

## On the real cluster

`workloads/one-key-update.yaml`, nine processes on an 8-vCPU machine, one run. It offers 60 updates/s for 20 s. Sites 0, 1
and 2 won 173, 171 and 178, the last of them up to 10 s after the load ended. The model's delays needed no change. The
other 689 failed with a conflict. Reads of the key had a p99 of 34 ms. Warm reads of other keys had a p99 of 2 to 4 ms
except in the seconds of an executor checkpoint, which was then unpaced and had the same effect without the hot key.
