# How existing cache hierarchies track and invalidate copies

## The problem

Up to 900 nodes may hold a copy of an object, any of them may be paused, and a read must still be linearizable. Before
choosing how to find and invalidate copies we compared what other systems do about three questions: who knows where a
copy is, what a write must do, and what happens when a holder is silent.

## What was read

Nothing in this table was measured by us. "Quoted" means that only other people's quotations of the source were read,
not the source itself.

| System | Who knows the holders | What a write does | A silent holder or owner | Source |
| --- | --- | --- | --- | --- |
| groupcache | Nobody. Every peer computes a key's owner; a tenth of remote fetches is mirrored locally, and the mirror is trimmed first once it exceeds an eighth of the main cache | There are no writes: a key must determine its value | After a peer error the caller loads from the origin itself | `groupcache.go` in a stored copy of golang/groupcache |
| Alluxio DORA | Nobody. Clients hash a path to a worker | Not handled: the version read assumes unchanging files | All clients move to the same next worker, and in the end each reads the backing store | `docs/en/core-services/Data-Caching.md` in Alluxio/alluxio |
| JuiceFS | Nobody. Blocks of 4 MiB have unique IDs and never change | Uploads new blocks and changes metadata. Only the writing mount drops its cached attributes | Nothing waits for it. Other mounts see a change at their next `open`, or when a 1 s timer ends | `docs/en/guide/cache.md` in juicedata/juicefs (first half) |
| Chubby | The master lists what each client may cache, absent files included | Waits until each such client has acknowledged an invalidation, which rides on its keep-alive. The file is uncacheable meanwhile | The write waits for that client's lease to end | Burrows, OSDI 2006 (quoted) |
| CephFS | The metadata server keeps a session with capabilities per client | Not covered by the page read | The client is blocked at the storage daemons, and the next holder must have seen the map epoch that blocks it | `doc/cephfs/eviction.rst` in ceph/ceph (an old revision) |
| Volume leases | The server, with one lease covering many objects | Server-driven invalidation | Writes stay fast under failures. The authors' trace simulation needed 40% fewer messages than per-object leases | Yin, Alvisi, Dahlin and Lin, IEEE TKDE 11(4), 1999 (abstract) |
| memcache at Facebook | Nobody. Clients hash keys to servers | Deletes the key, which also cancels any outstanding fill token | A spare pool of about 1% takes a dead server's keys. Issuing one fill token per key per 10 s cut peak database load on herd-prone keys from 17,000 to 1,300 queries/s | Nishtala et al., NSDI 2013 (quoted) |
| Amazon S3 | Nobody. A witness with in-memory state is told of every write | Notifies the witness, and no cache | Irrelevant: each read asks the witness whether its copy is current | Vogels, "Diving Deep on S3 Consistency", 2021 (quoted) |

## The options

| Option | Used by | Cost to a write | Wrong answer possible |
| --- | --- | --- | --- |
| Timers, or invalidation without acknowledgement | JuiceFS attributes, memcache | None | Yes, until the timer or the message |
| Track holders, push, wait for acknowledgements | Chubby, CephFS | The slowest holder, or a whole lease if one is paused | No |
| Ask an authority on each read | S3 | None | No; each read costs a round trip |
| Never change what a name means | groupcache, DORA, JuiceFS blocks | None | No, but something else must map keys to names |

The first is ruled out by the guarantees. The last is free but incomplete, so the design splits the problem.

## What was chosen

**Bytes use immutable names.** The cache key is `(block ID, offset, length)` and block IDs are never reused. The
`cache` package therefore has no invalidation, no directory and no lease, its disk tier can be trusted after any
restart, and a fill racing with a write, which memcache needs tokens for, cannot install anything stale.

**Only the binding from key to version is kept coherent**, by the router and the executors: a lookup on each read as
in S3, or a lease over all of a node's bindings as with volume leases, but pulled and a few milliseconds long.

**Locations are computed**, by rendezvous hashing over the replicated cluster map. Recording each fill would put a
consensus write on the miss path.

Three details were taken or deliberately reversed:

- From DORA: every node replaces a silent home by the same next node. Reversed from DORA and groupcache: after a home
  fails no node falls back to the origin on its own, since that multiplies the origin's load exactly when a site is
  failing. In a test with 9 reading nodes, independent loading made 15 durable reads per object against 1.0.
- From groupcache: copies of another home's bytes get a small share of the disk and are evicted first. With equal
  treatment, a site of n nodes would fill each disk with up to n times more mirrored bytes than owned ones.
- From CephFS: a decision that depends on placement names the map version under which it was taken. Dropping a surplus
  replica works that way; see [replica-placement.md](replica-placement.md).

## The price

Destaging and compaction give unchanged bytes a new name, so the first read afterwards misses every tier. It is served
by the replica in the same site, two in-site hops away, which is why placement keeps one there. Overwritten bytes also
stay cached until they are evicted.
