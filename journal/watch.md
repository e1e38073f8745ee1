# Watch

**Problem.** Nothing told a service that a seat map had changed, so it polled.

## The log of events

| Option | Result |
| --- | --- |
| Read the Raft log | Rejected. It has transactions and not their outcomes, and a slow watcher would hold it |
| Extend the journal's change log to an hour | Rejected. The journal is loaded at each start and stays in memory |
| **Chosen: a log of its own, in memory until the next checkpoint and then in the store** | One append for each write. Copies and splits carry it without new code, and a reader filters by slot |

The log is always written, because a watch must resume from a listing that nobody announced. No outcome depends on it, so replicas may trim it differently.
Its header is written before the finalization too, with the checkpoint's position. An older release leaves it behind, which shows that events are missing.

## Delivery

The plan had three feed nodes in each site, and subscriptions with a trie. That needs an election, state for each subscriber, and a failover of its own.
Instead every request carries a cursor and any executor can answer it, so the router's hedging and the client's failover apply unchanged.

One `changefeed.Feed` serves both the node and the client. The cost is that every node with watchers polls every partition, up to 500 times a second while the log is busy.
Feed nodes can still be added, as one more `Feed` between them.

- An executor waits for the *log* to advance, not for a matching event. The merge needs every partition's position before it can deliver one partition's event.
- The waits share one callback on the watermarks. A callback for each would accumulate in an idle cluster, until it displaced those of reads.
- An empty page needs a poll that ended after the wait, and each executor checks its lease after its own. So progress is never a stale buffer's.
- "Now" is not the snapshot position, which includes writes that are not stable. A listing after it could lack one, and the watch would too. The start waits until that position is stable.

## Permissions in the mount

Filtering by the current directories leaks: remove a private directory, create a public one with its name, and the old names show. Hiding what cannot be decided
makes silent gaps, because the last delete in an implicit directory also removes the directory. So the filter reads a changed marker at the event's position,
and fails with `ESTALE` once that is gone. Recording each directory's mode in each event would remove that limit, but directories live in other partitions.
