# Thresholds and rules of the storage tiers

These are the internal rules at `71639a7`. [Storage and caching](../docs/storage.md) has what an operator needs.

## The read path

An object with more than 64 extents or 128 KiB inline keeps them in a B-tree in its executors' stores. A write copies one
path of that tree, and a read asks an executor in its site for the extents of its range.

A read first gets the current record from the metadata service. Its extents name immutable block ranges, so no cache
below is ever invalidated or asked about freshness. The unit of caching is a **segment**: a whole extent of up to
64 KiB, or a 64 KiB piece of a longer one.

| Tier | Where the bytes come from |
| --- | --- |
| `memory` | This node. Admission is by frequency. |
| `disk` | This node's `cache` directory. It survives restarts and may be erased at any time. |
| `neighbor` | The memory or disk of the segment's **home**, which is one node per site. |
| `remote` | The cache of the home in another site, when this site's replica is absent, damaged or slow. |
| `durable` | A replica in the block store, normally in this site. |

- **Homes.** The home of an object of up to 64 KiB is the node that clients send its key to. The home of a large
  object's block is the node with the site's replica, and clients read the block from it. Both follow from the cluster map by rendezvous hashing, so a
  cold read usually takes one hop inside the site.
- **Groups.** Where most of a site's nodes lack the metadata role, and there are at least three of those per partition, each is
  a home for one partition only, so one cache lease covers its keys. Clients then avoid the metadata nodes.
  Over a link with a round trip of 500 µs or more, a client uses only three homes of each group.
- **Coalescing.** Concurrent misses share one fetch on the reading node and again at the home. Only a home reads the
  durable tier.
- **A silent home** is replaced by the next node in hash order once it misses a ping, after about 60 ms (`suspect_after`). A home that
  answers pings is waited for.
- **Hot objects.** A client spreads the reads of a key over its group once they exceed about a quarter of one node's
  share of its requests, and those of a group over the site once they exceed twice its share.
  After 8 requests in a second from other nodes for a segment of 8 KiB or more, its home redirects
  them to √n relays among the site's n nodes.
- **Admission.** A node runs `max_running_reads` block reads at once and queues `max_queued_reads` per priority: small
  reads, then large objects, then repair. The rest fail with `ErrOverloaded`. A small read that the page cache can
  answer needs no slot.
- **Hedging.** A replica that takes over 20 ms, or 150 ms for a large object, is raced against another site, for at most a
  tenth as many reads as finish in time, and not in the first second of a dial. A disk cache whose reads take over 20 ms is bypassed until it recovers.
- **Prefetch.** A read under 1 MiB that starts where another ended fetches twice its length ahead, at least 512 KiB.
  The client pipelines longer reads itself, and nodes fetch them 512 KiB at a time.
- **Scans.** Large objects take at most 16% of the memory tier from small ones, and whatever those leave unused.
  When the disk tier is full, bytes read once from large objects are held to 1/16 of it and to 32 MiB/s, and copies
  of other homes' segments to 2/16. Uploads of 256 KiB or more are written past the page cache, and blocks of 2 MiB
  or more are read past it.

The disk tier's index takes about 100 bytes of memory per segment, in addition to `memory_cache`.

## Blocks

A block has up to 4 MiB and is one file, `blocks/ID-LENGTH.v1`. The writer adds a CRC-32C to each KiB, which is checked
on every transfer, so a 2 KiB read from a pack reads at most 3 KiB. A node refuses to start on a block of another format
version.

A write returns when the block is fsynced on one node per site, or on two nodes in each of two sites while a site or a
node is absent, or over 200 ms late and well behind the other copies. Blocks hash to 65,536 placement groups, and each site ranks its nodes per group, with
equal weights. In a site of 12 nodes or more the three voters hold no blocks and are no homes, which leaves their
bandwidth to the log. A reader that misses the expected node searches the others.

| Event | What happens |
| --- | --- |
| A node returns with an empty disk | It fetches its share from the other holders. |
| A node is down | Its blocks have one copy fewer until it returns or is declared out. New blocks go to the next node. |
| A node is out, or is drained | Its share moves to the other nodes of its site. |
| A whole site is out | Every block gets 2+2 copies, and returns to 1+1+1 when the site does. |
| A node is added | It takes an equal share. No other block moves. |
| A copy fails its checksum | The read uses another copy, and the node replaces its own. Intact chunks of several damaged copies are combined. |
| A block, the log or a partition on a node is found damaged | The node verifies all its blocks at the repair rate, and starts over after a restart. Redundancy is not full until the last 1,024 that it verified, or all, are intact. |
| A node starts | It verifies 16 random blocks before it reports full redundancy. |
| The only copy of a failed upload is damaged | It is deleted once a scan has shown that nothing refers to it. |
| A disk is full | The node refuses blocks, and writers use the next node. Compaction may use half of the reserve. The disk cache shrinks from twice the reserve on. |

A copy is dropped only after all the nodes that replace it have verified theirs. That check, the scrub and
`fsck --verify` read the device, not the page cache. `tierstore status` shows the repair's
progress, and whether redundancy is full.

## Packs

Every voter receives the whole log. Above `metadata.max_log_rate`, the executor that coordinates a transaction therefore
stores its values in a **pack**, one block for all its transactions of `metadata.pack_interval`. It orders them once the pack is
durable. That adds one round trip between sites to a commit, and one call inside the site to a version's first read.

| Topic | Rule |
| --- | --- |
| Clusters | By default, those with nine or more metadata nodes in a site. Setting `max_log_rate` enables packs at any size |
| Start and stop | Each coordinator compares its transactions' bytes over 0.5 s with its share of the limit. It stops below three quarters of that |
| Values that stay inline | Those under 256 bytes, patches and appends, and all values of a transaction with a byte condition or more than about 100 mutations |
| Copies | The coordinator sends a pack to its holder in the same site, which sends the other copies. If that node is silent, the coordinator does |
| Placement | A coordinator uses 32 placement groups, and replaces each after 2 minutes |
| Failure | If a pack is not durable within 0.6 s, its values enter the log, as do the coordinator's others for 1 s. So do values beyond 2 MiB of unfinished packs |

The default limit suits voters that can send 75 MB/s. On a faster network set it to about 40% of a voter's bandwidth.
`tierstore_metadata_packs_total`, `tierstore_metadata_packed_bytes_total` and `tierstore_metadata_failed_packs_total` count a
node's packs. Scaling has the measurements.

## Destaging

One replica of each partition packs inline values into blocks of about 1 MiB, and swaps the references in
transactions of 64 values, 16 ms apart. Versions do not change, and a value that is overwritten meanwhile is left alone.

| Trigger | What is destaged |
| --- | --- |
| A partition is above 90% of its share of `inline_budget` | The older values, in whole packs, until it is below that mark. The mark falls by half a second of writes, at most by 50 points |
| It is above 95% | The same at full speed, in one transaction per pack, down to 15 points below the mark |
| A value is unchanged for `destage_age` | That value, unless it is under 64 bytes. A pass is spread over up to a quarter of `destage_age` |
| Appends or patches leave 512 KiB inline in one object | Those bytes |
| An object has more than 64 extents plus one per 16 KiB, or more than 229,376 | The shortest extents of its most fragmented part are merged, 16 MiB at a time |

A burst can pass the budget. If destaging falls behind or cannot write, a partition that is 32 MiB above its share
rejects small writes with `ErrOverloaded` until it has caught up.

## Garbage collection and compaction

Every `collect_interval`, one voter estimates the size of all blocks from up to 48 nodes and compares it with the live
bytes. When garbage exceeds 10%, when there is any and a disk is full, and every 30th time regardless, it starts a collection, which:

- deletes, after `collect_grace`, the blocks that nothing refers to and whose upload deadline has passed. The deadline is
  30 s for a pack and about 5 minutes for a client's upload;
- rewrites the sparsest blocks until the rest waste at most 10% of the live bytes. That is spread over `collect_grace`,
  at no less than 1,000 values a second for each partition. The next collection deletes the old blocks.

Before it deletes, it scans the removed files that are still open again.

Disk use thus settles at 3.0 to 3.6 times the live bytes. A reader that outlives its version by more than the grace
period gets `ErrExpired`.

A collection and `fsck` divide their work in the same way:

1. Each block gets an **owner** among the nodes that answer, normally one of its three holders.
2. One executor of each partition scans it, all at one timestamp, and sends the referenced bytes of each block to its owner.
3. Every node sends its list of copies to the owners.
4. Each owner decides about its blocks. An owner that missed a message or restarted deletes nothing.

A node thus needs about 200 bytes of memory for a third of its own blocks, and a scan buffers 65,536 blocks. The
coordinating node sends every node up to five messages and sees no block. A collection's scans pause for two thirds of their time,
and the next collection waits three times as long as they took.
