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
reads get a weaker, sound check of their own, and become ordinary reads where the key only ever had one value. The search decides the rest.

## Transactions

The graph has a vertex per transaction and two per version. Single-key reads get none: they only tighten the time bounds of their version.
Keys that no transaction touches are left out, since linearizability composes.

### A cycle check accepts wrong histories

The first checker only looked for a cycle among the edges that the values imply. Its comparison with Porcupine had one key and no
conditional delete. `TestTransactionVerdictEqualsExhaustiveSearch` tries every order of up to 13 operations on up to 4 keys:

| 20,000 histories with | Wrong ones that it accepted | Right ones that it rejected |
| --- | --- | --- |
| Conditional deletes | 3,360 of 7,249 | 9 |
| Existence checks | 44 of 3,296 | 6 |
| Blind writes of several keys | 383 of 6,038 | 20 |
| Listings | 534 of 3,194 | 2 |
| All of these | 2,584 of 6,893 | 7 |

It took a conditional delete for a read and a blind delete, and had no edge where the order of two writes was a choice. The
rejections had another cause: a read by an operation with an unknown outcome counted as proof that its write had taken effect.

### The search

Serializability is NP-complete even with unique values, so an exact checker searches. Ours keeps one total order and repairs it where a
read is wrong. Each vertex has a moment within its bounds, so real time needs no edges and a new edge moves only nearby vertices.

| Search | Small histories | 200 serial executions of 2,000 operations, up to 500 of them concurrent |
| --- | --- | --- |
| Dynamic backtracking, which forgets a conflict when it retracts a decision in it | 38 of 15,000 took over 3,000 retractions, and some did not end in a minute | 35 unsolved after 0.3 s, some without any concurrency |
| Clause learning, with a variable for each write that a read may have seen (chosen) | All 1,000,000 agree with exhaustive search | About 10 reach the limit, after 1 to 1.5 s |

- The solver assigns only variables of violated clauses, and drops its decisions after each repair. The order is its saved phase.
- A read is offered its two nearest writes first, and more on demand. A hot key has thousands of deletes with an unknown outcome.
- A delete whose operation read the key as absent is dropped when it is recorded. As a candidate it is interchangeable with its like, and
  21 of 1,500,000 small histories were not refuted until then.
- The limit counts work instead of time. At the limit the result says `IsUndecided`, and all checks of the first checker have still run.
  The fault tests and the simulator fail on it, and the benchmark prints a note.

Real histories are far from the limit of 20 million units: `all-operations.yaml` with its faults took 52,000 for 61,000 vertices,
`booking.yaml` and `one-seat-map.yaml` none, and the hardest of 40 simulator seeds 56,000.

## Seat maps

`one-seat-map.yaml` reads 4,094 seats 21,000 times a second: 86 million observations a second. The recorder compares each read with the same site's
previous one and keeps two reads per change, so memory follows the bookings. A released seat holds a unique token instead of zero, which keeps the
values unique.

## Figures

`BenchmarkCheck` has Zipf keys with about 20,000 operations in flight, half of them on two keys, with deletes and unknown outcomes. That is
beyond the search, which runs to its limit. 3 million operations take 14, 18 and 25 s on four cores of a busy machine, against 5, 10 and 13 s for the
cycle check in alternate runs. 5.5 million plain reads take 1.3 s, the latency classes included.

## Wrong guess

The first value format let a range from the wrong offset, or another key's bytes, decode as a valid value of a random writer. The history check would have
called that an uncommitted value, but a unit test showed that the verifier itself accepted it. Writers now have 48 bits, and the rest must be zero.
