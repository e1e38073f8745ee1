# A mount with a backlog

This continues [mount-slow-site.md](mount-slow-site.md).

## Problem

On [900 nodes](time-at-full-size.md) a mount with little idle processor time carried 1,700 of its 3,100 operations/s, made 3.4 to 7 requests for each, and refused writes.

**Method.** One mount and its generator share two vCPUs, and nine nodes have four others. The load is `booking.yaml` with 30% of the keys, values of 128-512 bytes, three names in a path and no fault. A temporary
patch delayed each reply to a read by a lognormal time (sigma 0.7), delayed commits likewise (sigma 0.3), and turned the client's bindings off, as at a home. "30/150" gives those two medians in ms; a commit also takes its own 45.
At 30/150 the mount carried 3,100/s on four vCPUs, and 2,100-2,300 on two, with 2.6-2.8 requests for each operation and bookings of 6.5 s.

## Causes

1. **The kernel's queue is first in, first out, and an operation passes it seven times.** In one sample 979 threads waited for a reply. Each validity had then ended before the next request of its operation arrived, so
   the open and both reads asked a node, which lengthened the queue. 673 more threads waited for the locks of `.txn` and of a directory, whose holders were in the same queue.
2. **The validity had a discontinuity.** If a quarter of the commit latency was less than a round trip and its margin, a file got 20 ms instead of that quarter. With commits of 200 ms that began at reads of 39 ms.

## Changes

**During a backlog, operations that have begun go first.** After 16 requests in a row, the readers move each lookup that starts a path at a known directory into a queue of their own. They take one from there when
the kernel's queue is empty, or after 32 other requests. Such a lookup holds no lock and its call has read nothing, so its wait costs no work. The limit: a path whose first name is a file, or that starts in a view, is never postponed.

**A file's validity is that quarter** whenever it needs more. The bound on a writer's wait is the same.
