# The structure of a metadata replica

These are the internals at `71639a7`. [Architecture](../docs/architecture.md) has the overview.

## The parts of a replica

A packet, a tick or finished disk work is an event. Events run one at a time under the replica's lock, and leave effects that
run after it is released: sending, disk work and execution. `tierstore_metadata_lock_seconds_total` counts the time under the lock.

| Type in `internal/replica` | Owns |
| --- | --- |
| `failureDetector` | The peers' incarnations, silences and disks |
| `mergedLog` | The process's copy of the streams |
| `consensus` | The Raft groups, their write-ahead log, leadership and the control group's plans |
| `partitionSet` | The executors, their stores and copies |
| `relayTree` | The parent, subscriptions, rounds and outgoing packets |
| `readLease` | Roster and gate leases, receipts and stability |
| `readService`, `coordinator`, `verdictRouter` | Reads, submitted transactions and outgoing verdicts, without the lock |

## The relay tree

Batches cross the WAN once per site, and each process sends a few packets per batch interval however large the cluster is.

```
        site 0                          site 1, site 2
   leader of stream 0  ◄── batches, receipts, notices ──►  leaders of streams 1 and 2
      ┌────┴────┐
    voter     voter       all batches and the stable timestamp go down; receipts and notices go up
    ┌─┴─┐     ┌─┴─┐
  other metadata nodes    only the operations on their own partitions
```

Where the voters run no executors, the leader sends each stream to one of the other two voters, which relays it to its
sibling. Messages that shrink by a fifth are compressed. Above 32 MiB/s, the log crosses the WAN on up to four connections.

Voters decode no transaction to relay it. A batch is a list of byte ranges, each marked with the slot groups that need it,
and a relay copies a child's ranges. An executor with verdicts for six or more nodes sends them to its parent, which merges
those of its children into one message for each node.

The tree affects speed only. Every process also sends its status to every other ten times a second, and a process whose
parent fails takes its batches from the leaders or from any peer.

## One commit

1. The client uploads large values to the block store, which syncs them in two or three sites. It then sends the
   conditions and mutations to a node, with a transaction ID and a deadline.
2. The router passes the transaction to a metadata process that runs one of its partitions. That process splits it by slot
   groups and forwards it to the nearest stream leader. While a large cluster's log is busy, it first stores the values of
   8 ms of transactions as one durable pack. That takes another round trip, and the log gets only references.
3. The leader appends a timestamped batch every 4 ms (8 ms in a large or busy cluster) and sends it to the other leaders. They append batches too, even
   empty ones, because the merge advances only to the lowest timestamp that all streams have committed. An idle cluster
   appends nothing.
4. When a leader has all three batches of a timestamp it relays them through its site. Each process marks their keys as
   pending, and each voter syncs them. Their receipts and durability notices return to the leader, which sends them to
   the other sites. Five notices commit a batch, without another message from its leader.
5. Executors apply committed batches in order of timestamp and stream. For a transaction that spans partitions, each one
   evaluates its own conditions and sends the others its verdict. A condition on a directory's identity that a batch
   repeats gets one verdict, so that partition does not vote on every create. A batch also names each parent directory
   once, and its partition looks at the single creates only if the directory may be missing. An expensive transaction runs
   in time slices, between which those that do not overlap it finish.
6. The client gets the outcome when the version is stable: about one round trip to the farthest site after step 3.

A retry carries the same ID, and executors answer it with the recorded outcome. After 700 ms a router asks a second
executor for the outcome by ID. It sends the transaction again only if its coordinator is silent or evicted.

## Flow control

Every adaptive queue is an `admission.Semaphore`: first in, first out, with a long wait for a burst and one of 100 ms under
sustained overload. Each limit follows one of three signals.

| Signal | Limit | Where |
| --- | --- | --- |
| Rate of completions | Cost of the transactions in the log: execution plus bytes. Ordinary, expensive and very expensive ones queue apart | Coordinator |
| | Bytes of commits of 16 KiB or more, and blocks being uploaded | Client |
| Queueing delay of a probe | Requests that a node has not read yet | Client |
| | Bytes of uploads and large replies | Every node |
| | Requests in progress | S3 endpoint |
| Rejections | The share of reads, small commits and new uploads that is sent | Client |
| | Rate of forwarded transactions of 16 KiB or more | Router |

Accepted work has priority over new requests. While a goroutine waits more than 8 ms for a processor, a node yields after
each client request, so the excess stays in the sockets.

## A failure

A silent voter sends no receipts, so no new write becomes stable. Reads of other keys continue. After 500 ms the
control group revokes the member, and the voters stop granting its lease. When five of them report that their grants have
expired, the member leaves the roster and writes resume. Meanwhile a stream that lost its leader elects another. The
writes of the stall wait at their coordinators and enter the log as fast as it drains, so they cannot delay the leases.

When five voters hear none of a site's three, revocation and elections start after 280 ms instead, and each step follows
the last within 4 ms. Writes then stall for under 0.5 s, or up to 0.52 s if that site led the control group.
`internal/timeouts` has these timeouts, and its test states the inequalities between them.

The timeouts stretch while no quorum of the voters that answer runs on time, so with a site down two starved voters suffice.
No member is evicted for the silences of a time in which the whole cluster had no quorum. An evicted process gets no requests.
It rejoins after a probation of 1 to 8 s, or as soon as it is healthy if one of its partitions has no other member.

A silent or slow metadata node that does not vote delays writes only until its gate's lease ends. If a gate is silent, its
holders move to another voter before their leases end.

A process that returns catches up at a limited rate from the log, or from a copy of a partition if the log has been truncated, and then
joins the roster as a new member. With an empty disk, or one older than its peers remember, it also becomes a new voter.

## Adding metadata nodes

When executors would spread unevenly over a site's metadata nodes, the control group splits every partition. Each part
copies its slot groups from its parent as of one log timestamp, with the deduplication records and verdicts, and then
executes the log beside it. Both are correct replicas of those keys, so no write waits. When all parts are ready the map
switches to them, and a parent is deleted once its parts are durable in enough sites. Splitting ends at one slot group per partition,
and partitions never merge. In a site with nine or more metadata nodes the voters run no executors.
