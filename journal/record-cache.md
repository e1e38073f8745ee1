# One record cache

## Problem

The mount kept 4,096 results under validities and bypassed the client's bindings, so it sent 1.2 node reads per operation
where the client sends 0.3. Client, router and simulator each had a lease driver, so the simulator tested none that shipped.

## Design

- `binding.Holder` is generic in its record. The client stores the `Object` that the mount uses, so a hit allocates nothing.
- `binding.Cache` adds renewals and watches over an injected clock and network. Client, router and simulator run it.
- A read may bind several keys. Its reply carries the **first** key's grant: a later one could already contain the first
  key's invalidation (H15).
- A reply that a push had overtaken used to lose its binding. The holder now remembers the hashes of the last 128
  invalidations, and refuses only a key among them. This was not measured by itself.
- Layouts are not cached, since a binding can last for hours. The open of a large file always asks a node.
- The page cache needs a deadline that cannot be revoked. `ReserveValidity` delays the acknowledgement, as a node does
  for the validities that it passes on (H17).

## Results

`booking.yaml` on 32 vCPUs, 6 s of warmup, site 1 killed 1 s into 13 s, alternately, one run each, no violation. That is
harder than the full workload, which has cached more names by the fault. "Wait" is the time for which the host withheld vCPUs.

| Rate | Commit | Node reads per operation | Cluster µs per operation | Warm read p50 / p99, ms | Commit p99, ms | Wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| 28,000 | 5e3119f | 1.32 | 520 | 3.54 / 131 | 1,552 | 63 |
| | + the cache | 0.47 | 499 | 0.86 / 5.3 | 53 | 2 |
| 34,000 | 5e3119f | 1.21 | 473 | 1.54 / 326 | 157 | 5 |
| | + the cache | 0.46 | 458 | 0.98 / 11.3 | 65 | 5 |
| 40,000 | 5e3119f | 1.22 | 459 | collapsed to 33,500/s | 1,685 | 31 |
| | + the cache | 0.48 | 417 | 5.6 / 111 | 1,396 | 2 |

I expected a large saving of CPU time, and it is 3-4%. At 36,000/s the machine's time is 8% in the mounts' handlers, 11% in
their replies (waking the caller), 5% in reading the device, 14% in the callers, 9% in the nodes' connections and 34% idle.
Cache hits are 1.5% and inherited modes 0.4%; reads of `/proc` do not appear. The handlers are no longer the largest term.

## The heuristics

At 36,000/s, 4 s of warmup, the site killed at once, one run each. The mounts were near collapse, so the latencies vary
more between runs than between variants.

| Variant | Node reads | µs | Warm read p50 / p99, ms | Wait, s | Decision |
| --- | --- | --- | --- | --- | --- |
| The cache, two runs | 0.49, 0.45 | 450, 425 | 1.05 / 17, 0.99 / 19 | 2, 1 | |
| No collection in any process | 0.45 | 425 | 1.01 / 4.7 | 2 | Collections matter, so the switch of `GOGC` stays |
| No collection in the mounts | 0.48 | 433 | 1.15 / 24 | 21 | Says nothing: the host was busy |
| 16 processors for a mount | 0.47 | 430 | collapsed | 21 | Not kept; at 40,000/s it collapsed on a quiet host too |
| That without shared reads and path prediction | 0.47 | 436 | 1.25 / 26 | 5 | Both deleted, together. That was wrong for shared reads; see below |
| 16 processors, no prediction of reads | 0.60 | 431 | 7.8 / 127 | 6 | Prediction kept |

The estimators of the validity's length are replaced by the round trip of the client's probes.

**Validities stay.** A node that runs no executor of the key, and a node of another site, can grant nothing else. My first
version used them only there. On 8 slow vCPUs at 4,000/s it still sent 1.36 node reads per operation against 1.62 before,
presumably because the lease of 4 ms lapsed between a lookup and its open. Each read now asks for both.

Asking for both changed nothing measurable on 32 vCPUs at 34,000/s (0.52 and 0.45 node reads, against 0.56 and 0.51). All
four runs had 22-114 s of wait and missed the SLO.

**Shared reads matter in an overload,** which my ablation did not include. Once replies come later than the leases last, every
request reads every directory on its path. A small `applications.yaml` at 4,000/s on three machines of 8 vCPUs, with a site killed:

| | Carried per second | Failed | Keys read per operation |
| --- | --- | --- | --- |
| No shared reads | 3,936, 236, 1,026 | 906, 34,648, 25,043 | 11, 290, 75 |
| Shared reads of directories, whose validity grows with the round trip | 4,008, 3,205, 3,136 | 9, 2,473, 3,266 | 1.2, 12, 12 |
| No shared reads, again | 3,945, 996, 1,147 | 932, 25,707, 25,786 | 17, 88, 90 |

## What limits ordinary calls

The target of 40,000/s was not reached in these runs.

1. **The kernel's lock on `carts/`,** by inference. In a collapse, commits and cold reads have a p99 of 1.3-1.5 s and warm
   reads only 130 ms, which fits threads that queue for one directory until the generator's 2,048 are taken. The moved
   clients' names are all uncached. `mount-failover.md` takes the round trip out from under that lock. Inside a site it
   would replace one hold of about 0.7 ms by two of 0.2 ms (estimates), but it uses up the call's only retry, so it was not tried.
2. **Collections,** which decide the p99 from about 30,000/s. The shares of mounts and nodes were not separated.

No message was removed: a get is still six.

`applications.yaml` at 17,000/s with the site down had a warm read of 1.37 / 5.2 ms, a commit p99 of 47 ms and listings of
4.1 / 17 ms with their `fstat` (one run). Listings are 0.7% of its operations, so directory times got no lease.
