# Bug 94: the documents contradicted each other

**Found by** the reviewer who listed the promises (a model). Each row follows the stronger statement where that is possible.

| # | Subject | Result |
| --- | --- | --- |
| 1 | When an unknown outcome can apply | Within 20 s ([bug 34](bug-34-late-unknown-outcome.md)). A client's transaction expires after 15 s; the 30 s were the nodes' bound on a deadline, which no user sets. The benchmark's checker still accepts any time, and its page now says that this is the checker's limit |
| 2 | The write stall | Under 1 s for a voter's failure. The 2 s are those of a bridged partition, and the 5 s those of CPU starvation. No page says "no effect" |
| 3 | A cut-off site's reads | It answers for its lease of 400 ms, during which no other site acknowledges a write. No site can know of a cut at once, so refusing at once is impossible without a WAN round trip for each read |
| 4 | Availability and scale against their exceptions | Five voters are the majority that the brief's two sites provide. The peak on 900 nodes is in the README's limits. Upgrades after this release need no stop |
| 5 | Partial and stale reads | Bugs 15 and 16; what remains is in the known issues |
| 6 | The delay by a paused holder | 4 ms for a node or a Go client, and 20 ms for a mount. See below |
| 7 | A damaged disk | It is rebuilt without an operator ([bug 52](bug-52-damaged-store-file.md)) |
| 8 | Cold reads and evictions | Bug 84 |
| 9 | 412 from a retry's own write | [Bug 88](bug-88-s3-retry-applies-twice.md) |
| 10 | A GET that outlives its version | Bug 91 |
| 11 | Cache locations | Consensus records the members and the holders of leases on the roster, from which the homes follow by hash. Each executor keeps the holders of its keys. Recording those in consensus would add a commit to each cache fill |
| 12 | One key, one node | A key has one home, and a hot one is spread. Only the storage page describes it |
| 13 | Clocks | No answer depends on them. The installation steps name the two tolerances |
| 14 | Unlinked descriptors | [Bug 20](bug-20-unlinked-open-file-deleted.md); the mount's page lists the cases that give `ESTALE` |

**The leases.** Unreleased speed work had raised the 4 ms of 2ecec51 to 24 ms for a node on a slow network and 12 ms for a client.
Both are 4 ms again. The cost, from the earlier measurements: with a round trip of 3 ms inside a site the hits fall from 80% to 54% or less
([read-routing.md](read-routing.md)), and shared memory misses more often on a busy machine ([direct-speed.md](direct-speed.md)).

A mount's 20 ms cannot be kept after a failover. A validity below the round trip is of no use, and with that limit 168 to 200 of
1,600 calls failed with `EBUSY` ([mount-failover.md](mount-failover.md)), which breaks a promise of the brief. The known issues list it.

The limit of 20 ms was tried again after the walks of [directory-lock.md](directory-lock.md) had replaced those steps.
`TestFailedOverMountReadsAPathAtOnceAndIsNeverStale` then fails, and takes about 90 s instead of 11, so the limit stays at 120 ms.
