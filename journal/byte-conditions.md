# Byte conditions on stored bytes

An executor cannot read blocks (I2), so a node attaches the bytes as a hint, which is valid while the range has the same extents.

## A true condition starved

**Problem.** With 150 puts of 65 KiB a second, every hint was outdated before its transaction was ordered. The node resubmitted for 10 s, and the
outcome was unknown (`byte_condition_starves`, by a tester (a model)).

| Option | Result |
| --- | --- |
| Read faster, or hint several versions | Cannot work: the put that outdates the hint is still in another site when the node reads |
| Commit at the position at which the condition held | Rejected: a reader may have seen the later put without the booking |
| The mount's reservation, an extended attribute | Rejected: it changes the version, which would end ETags and fail others' `IfVersion` |
| **Chosen:** a reservation in a tagged field, which a `Relayout` sets | It changes only the revision. It needs cluster version 5 |

A node reserves after two stale submissions, and releases after the outcome. Only writes of stored bytes wait, so the inline patches of other bookings
go on and share the reservation. One transaction acquires all keys or none, so holders cannot deadlock.

The script's commits now take 46 to 244 ms. On a development cluster with its default delays, on four cores of a busy machine, for 6 s each beside 100 such puts a second
from another site, in one run without a failure:

| Conditional commits | Their p50 and maximum | The puts' p50 and maximum |
| --- | --- | --- |
| 1/s, which write another key | 189 ms, 201 ms | 75 ms, 205 ms |
| 50/s, which write another key | 89 ms, 307 ms | 116 ms, 236 ms |
| 50/s, which patch the key | 90 ms, 574 ms | 118 ms, 719 ms |
| 3/s, which put 65 KiB to the key | 243 ms, 280 ms | 80 ms, 211 ms |
| 20/s, which put 65 KiB to the key | 1.2 s, 8.3 s | 163 ms, 1.0 s |

The last row is past the limit of one key: each such commit outdates the hints of all others, so they take turns, and a longer overload ends in timeouts.

## Large conditions counted twice

A hint repeats its condition's bytes, so 4 MiB of conditions filled a transaction. If the two may not fit, the node compares the bytes itself. A condition that
holds becomes `IfRevision`, and one that fails shrinks to its first differing byte, so that the log still reports the conflict (H1). A last condition that is always stale keeps
the shrunk one from passing if that byte has changed meanwhile. This needs no new rule. Any write outdates a revision, so the reservation of such a transaction defers all writes.

A new kind of condition on the digest of a range would let other ranges change. It was rejected as a second execution rule for transactions over 3.5 MiB.
