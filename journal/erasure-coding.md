# Erasure coding of cold data

**Problem.** With three copies, room for second copies during a site's outage, and free space, 2 PB needed 15 PB of disk. The target was under 5.

## The code

| Code | Disk per byte | Survives a site plus | Reads to rebuild a byte |
| --- | --- | --- | --- |
| Three copies | 3 | 1 node | 1, over the WAN |
| Reed-Solomon 5+4 over all sites | 1.8 | 1 node | 5, of which 3 over the WAN |
| Reed-Solomon 19+11 | 1.58 | 1 node | 19, of which 10 over the WAN |
| **2+1 in each site, XOR across sites** | 2.25 | 1 node in each other site | 2, local |
| **12+2 in each site, XOR across sites** | 1.75 | 2 nodes in each other site | 12, local |

Only the last two were built. All 27 and 24,843 maximal losses decode in a test.

## Where the stripe is recorded

| Option | Why not, or why |
| --- | --- |
| Code each 4 MiB block in place, under its own ID | No metadata changes, but 42 files of 171 KiB for each block, 23 million on a node at 2 PB, and a new protocol for dropping replicas |
| One ID for the stripe, and the shard in the high bits of an extent's offset | Every range check, cache key and index entry would change. The index has no spare byte |
| A table from block to stripe | A new replicated structure on the read path |
| **Each shard is a block, and its ID holds the code, its index and the length** | Records, clients, caches, files, checksums, scrubbing and disks are unchanged. A shard's siblings follow from its ID |

A replicated block has 64 random bits, so a shard is marked in its deadline too. The deadline's 12 bits below the microsecond are all ones in every block that the servers and
clients of any release write, and hold the format version in a shard. The length is in the ID because no checksum covers the one in a file's name (bug-damaged-length-in-block-name.md).

The index sorts a group's shards after its blocks, by code and index, and a digest ignores the index. So the existing range digests compare a node's shards with their siblings,
and the existing surveys, offers, queues, helpers and budget repair them. The only new message field for repair is a node's request for a collection.

## Who encodes

A destager-like pass for each partition would have been simpler. It cannot see sharing, though: a file with 100 snapshots would be encoded 100 times, since each retained version is a record.
A collection's owner knows a block's references from all partitions. So owners choose the blocks, and the marker encodes each range once for all its references. A block that
several partitions share stays replicated, because two stripes cost more than three copies.

As with destaging, nothing is persisted between the write and the relayouts. Shards are not read back over the WAN: the encoder decodes in memory, each holder checks the
checksums before it stores, and reads the file from the device when all are stored.

## Rules that a first draft gets wrong

- **Dropping a moved shard once its target has it.** The target may still have the only copy of another shard, so one node would cost two. The seeded model fails at its first seed
  with that rule. A copy now goes only when the whole row is on its targets.
- **The discarder** deletes a damaged block that nothing refers to. Nothing refers to a parity shard. Exempting all shards kept a file with a damaged ID for ever, so it judges the whole stripe.
- **Holds and readers name data shards,** and must keep their whole stripe.
- **Padding is no garbage.** A stripe of 65 KiB has 10% of it, and would be compacted and encoded for ever.
- **A stripe that is being written looks degraded,** and continuous encoding would always fail `status --check`. A holder ignores that for a minute after it received its shard,
  unless the map changes. The encoder's verification covers the losses before, and the map those after.
- **A node that missed a deletion** has a shard that nothing can repair. It counts as no risk if the two other rows are absent from running nodes. Had those been lost instead,
  the lost disks would be enough to require a check of the references.
- **A drain that leaves too few nodes** would never end. Compaction takes such stripes.

## Placement

Each position has its own rendezvous order, and takes the best node that no earlier position has. Shards moved for each one on a lost node, over 1,500 groups:

| Row | Nodes in the site | Moved |
| --- | --- | --- |
| 12+2 | 300 | 1.01 |
| 12+2 | 15 | 3.9 |
| 2+1 | 6 | 1.2 |

The extra moves are plain copies inside the site. A site of 15 has only 12 nodes that do not vote, so two voters take the parities, which clients do not read.

**Wrong guess.** Reads first tried every way of decoding from the targets, and only then looked for moved shards. On 45 processes, with a site down and a node just out,
a read of 600 MiB took 21 s instead of 4. That run was not repeated, but the state machine shows the cause: with four shards of a row moving, a read fetches whole rows.
A shard that its target denies is now searched among the 18 likeliest nodes before anything is decoded from many.

## Costs

`BenchmarkErasureCoding`: real processes without caches on 10 vCPUs of a shared AMD EPYC machine, round trips of 20, 30 and 40 ms, 768 MiB in objects of 4 MiB, read from site 0.
These are single runs, not alternated. An earlier run on a busier machine is in parentheses. CPU is that of all nodes, less their idle use.

| | 3 nodes a site, 2+1 | 15 nodes a site, 12+2 |
| --- | --- | --- |
| Shard bytes per stored byte, plus 0.4% of checksums | 2.25 | 1.75 |
| Encoding, CPU s/GiB | 10.4 | 16.7 |
| Encoding without a rate limit, MiB/s | 148 (140) | 173 (77) |
| Cold read of 64 KiB, p50 / p99 in ms: replicated | 1.0 / 1.5 (1.4 / 8.0) | 1.6 / 4.3 (1.4 / 4.1) |
| The same, coded | 22 / 33 (22 / 33) | 22 / 33 (22 / 33) |
| The same, coded, with site 1 down | 32 / 35 (32 / 38) | 32 / 59 (32 / 45) |
| Cold reads of whole objects, CPU s/GiB: replicated, coded, site down | 2.1, 3.2, 4.9 | 3.1, 4.9, 6.8 |
| The same, MiB/s | 1,193, 769, 699 | 1,065, 623, 525 |
| Repair of a wiped node: bytes read for each, and bytes on the WAN | 2.0, 0 | 12.0, 0 |

The arithmetic is a small part. On one core, encoding with its test takes 0.4 to 0.6 s/GiB, decoding a 12+2 row 0.4, and an XOR 0.13. The rest is the transfer and the disks.
Encoding first seemed to cost 19 and 38 s/GiB. A profile showed the log: the relayouts kept an otherwise idle cluster cutting batches. The benchmark now writes throughout.
The encoding node holds one stripe at a time, about 250 MiB with its requests; the largest node's resident size peaked at 0.9 and 1.5 GiB, uploads and garbage included.

With the setting off, a comparison of IDs tests 12 more bits, and each entry that a marker delivers has one more byte.

**Extrapolation to 2 PB,** with 5% replicated: 1.9 PB x 1.757 x 1.25 for free space and garbage is 4.17 PB, and 0.1 PB x 7.5 is 0.75. That is 4.9 PB, or 82 nodes of 20 TB in each site.
At the default rate, 20 partitions convert 1.9 PB in at least 16 days. Rebuilding a 20 TB node reads 240 TB inside its site.

## Not done

- A cold read goes straight to the remote holder. With hundreds of nodes in a site, it often has to dial first, which takes further round trips. Relays would bound that.
- With a site down and a second holder dead, the reader fetches that holder's row over the WAN, in one round trip but with 12 times the bytes.
- 2+1 stripes are not rewritten when a cluster grows to 15 nodes a site.
