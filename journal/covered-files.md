# Bind mounts on files, without timers

## Problem

The kernel detaches a mount when a lookup of its name returns another node. The mount reads the tables of all namespaces before it changes a node, but two timers left gaps. Listings were
limited to 1% of the time, and beyond that one of up to a second's age was used. And a scan every 2 s put covered files into the crash journal.

## Listings

Only a listing that begins after the lookup now shows that a name is not covered. Concurrent lookups share one.

- A name that changes its node twice within a second would list for each change. Its lookups are inspected instead, and a node that no `mount`, `move_mount`, `O_PATH` open or io_uring has looked up needs no listing.
  In the unit test, 100 changes take 2 listings.
- During a listing, no other lookup returns the node. Before it, the mount waits up to 1 s for threads that have looked the node up, have sent only lookups since, and are running or in `mount`.

Assuming that a name is covered when listings are too frequent was rejected, because readers would then share an inode with a rewrite.

## Crashes

A file's first node now has the ID `salt + FileID`, and the journal has the salt. A successor lists the mount points, reads the FileID of each, and so knows their nodes. It takes a new salt, so all other old nodes stay unknown. Only the
later nodes of a file get a record.

| Option | Why not, by reasoning |
| --- | --- |
| A record for every node | A write for each cold get, and rewrites of the journal that hold the table's lock for all nodes |
| Ask the kernel | `LOOKUP` does not carry the old ID, and `name_to_handle_at` reaches the covering mount |

## What stays

- `move_mount` or `mount` on a descriptor sends no request. If it lands between a listing and the kernel's invalidation, the mount gets the same requests as without it.
  A descriptor without `O_PATH` causes no listing at all, or every rewrite beside a reader would.
