# Checking tens of millions of operations

## Problem

Every answer of a benchmark must be checked, and a checker that times out has failed. A Zipf-hot key has hundreds of
concurrent operations and hundreds of thousands in all. Porcupine's search is exponential in concurrent writes, and it clones a
bitset of the whole key's history at each step, so its memory is quadratic. That is from reading its source; we did not
time it on a whole hot key.

## Options

| Option | Verdict |
| --- | --- |
| Porcupine per key, unchanged | Rejected for the reasons above. It remains the oracle in the tests. |
| Cut a key's history where nothing is in flight | A hot key has no such moment. |
| Unique values, and Gibbons and Korach's zones | O(n log n), but it has no deletes, because "absent" is not a unique value. |
| Zones, plus a greedy sweep for deletes | Chosen. |

With unique values, all reads of a value reduce to the one that returned first and the one that was called last. Read-modify-writes chain
versions into one step. Deletes are a scheduling problem: place each step as late as its deadline allows, and spend the delete that
expires first. We have an exchange argument but no proof that the sweep is optimal once creates ("write if absent") also consume deletes.
So it is guarded from both sides:

- It cannot accept a wrong history: Porcupine replays the reduced history, narrowed to the proposed order, in pieces of 256.
  Up to 10 reduced operations Porcupine searches the real intervals.
- It could reject a right one. `go test ./internal/history -run Exhaustive -cases 300000` compares its verdict with Porcupine's on the
  unreduced history, with deletes, creates, unknown outcomes and shifted intervals. All 300,000 agreed, on the first run.

A listing says only that a key exists. Adding that to the sweep makes puts a resource too, and we found no greedy rule for it. Such
reads get a weaker, sound check of their own, and become ordinary reads where the key only ever had one value.

## Transactions

The graph has a vertex per transaction and two per version. Single-key reads get none: they only tighten the time bounds of their version. Real time
is a path of helper vertices, so edges stay linear. Keys that no transaction touches are left out, since linearizability composes.

## Seat maps

`one-seat-map.yaml` reads 4,094 seats 21,000 times a second: 86 million observations a second. The recorder compares each read with the same site's
previous one and keeps two reads per change, so memory follows the bookings. A released seat holds a unique token instead of zero, which keeps the
values unique.

## Figures

`BenchmarkCheck`, 10 million operations on Zipf keys with about 20,000 in flight, half of them on two keys, with deletes and unknown outcomes: 20 s and a 3.6 GB
peak on a shared 32-core machine. 5.5 million plain reads take 1.3 s, the latency classes included.

## Wrong guess

The first value format let a range from the wrong offset, or another key's bytes, decode as a valid value of a random writer. The history check would have
called that an uncommitted value, but a unit test showed that the verifier itself accepted it. Writers now have 48 bits, and the rest must be zero.
