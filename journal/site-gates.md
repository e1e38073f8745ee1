# Site gates

## Problem

A commit waits for a receipt from every process that may answer reads. With 45 metadata nodes one of them is often
pausing, and each pause delays every commit for its whole length, up to the 600 ms roster lease.

## Options

| Option | Status |
| --- | --- |
| Every metadata node counts for stability | `metadata.disable_gates` |
| One gate per site answers for all of its nodes | Not built. When that gate fails its holders cannot know what it has passed, so the site stops reading until the gate is evicted |
| A holder keeps leases from two gates | Not built. It doubles the holders' packets, and a holder whose feed comes from the failed gate cannot keep up with the other |
| **Each of the nine voters is a gate, and a holder moves to another before its lease ends** | Chosen |

A gate holds back its own receipts, and those are needed anyway. Any voter's lease therefore makes a holder safe, and
holders change gates without any agreement. The cost is that the nine voters' pauses still count.

## Rules

- **Level first.** A gate that has already reported an entry grants nothing to a holder that lacks it. It starts to hold
  its receipts, and grants once the holder has caught up. A holder that is more than one lease behind is ignored.
- **A floor for replaced entries.** The gate may have reported an entry that a new leader replaced before the holder saw
  it, and a third leader may restore it. The grant names the highest such timestamp, which the holder must apply first.
  Using the gate's highest receipt instead is simpler, but would stop a holder's reads for a whole election.
- **A lease is never withdrawn,** because cache leases are capped by it. A holder that changes gates keeps sending its
  receipts to the old one.
- **Renewal cannot ride on rounds alone.** Rounds stop when any site's leader pauses, so a holder asks by itself when
  two fifths of its lease are left, and changes gates when one fifth is.
- **A lapse delays reads only.** Transactions wait until they are stable, and so need only the roster lease.

## What failed

The first version collapsed on 45 two-core machines with 3 ms between them, although the simulator, which has no CPU cost,
passed. A busy gate answered after the holder's 7 ms timeout. The holder changed gates and subscribed again from its
committed entry, the new gate filtered those entries again under its lock, and so answered late too. A 20 MB log was sent
about twenty times, and a fifth of all reads went to another site because a lapsed lease refused them. Now the lease
doubles with each late answer and decays by half each second, a holder leaves only a gate that is silent, a subscription
continues at the last entry, and a read waits for the next grant.

## Measurements

The simulator, on the real protocol code: 45 metadata nodes, round trips of 20, 30 and 40 ms, a 6 ms batch interval, 500
writes/s for 60 s. Each node pauses twice a second for a Pareto time with minimum 1 ms and alpha 1.5, capped at 500 ms.
`go test ./internal/simulation -run TestCommitTail -v -seeds 1-3`:

| Design | Commit p50, ms | Commit p99, ms |
| --- | --- | --- |
| Without gates | 46, 46, 47 | 80, 100, 287 |
| With gates | 46, 46, 46 | 67, 67, 77 |

Those runs shared one random generator with the protocol. With a generator of their own for the pauses, seeds 1 to 6 give a
p99 of 104 ms and five times 60 to 66 ms with gates. In the first a voter pauses for 500 ms, which no gate hides.
log-bandwidth.md has the later cap on a slow holder's lease.
