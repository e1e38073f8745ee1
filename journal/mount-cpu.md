# Where a busy mount's CPU time goes

This continues `mount-speed.md` and `directory-lock.md`, with the same machines. The target was `booking.yaml` at 40,000/s with a
site down, inside the SLO.

## Profile and roofline

`perf record -a -g` on the host at that rate, after the walks and the client's lease of 12 ms. An operation is 6.35 messages, and its
caller waits for 5.3 of them.

| | Cores | µs per operation |
| --- | --- | --- |
| Replies; of that, waking the caller | 4.1; 3.3 | 102; 83 |
| Handlers; of that, walks | 3.9; 1.2 | 98; 30 |
| Reading the device, with all spinning | 1.2 | 29 |
| Replies from nodes | 0.9 | 23 |
| Go's scheduler; the collector | 0.4; 0.3 | 9; 7 |
| **Both mounts** | 11.4 | 286 |
| Callers | 6.9 | 172 |
| Nodes | 6.3 | 159 |

Replies, reads of the device and callers are about 300 µs that no handler can save, which bounds 32 vCPUs near 70,000/s with the
nodes as they are and free handlers. Page faults were 0.07 cores, so huge pages were not used. A mount allocates about 5 KB per
operation, and no site but the content itself has more than 7% of that.

## Fewer, busier readers: lost

I expected spinning and the readers' coming and going to be half of the time. So a reader joined only after the queue had not been
empty for 100 µs, and all but the last left without spinning.

| Host, 40,000/s offered, one run each | Carried |
| --- | --- |
| A reader joins after four requests in a row (kept) | 40,000 |
| After 100 µs | 34,500 |
| + 12 processors | 34,300 |
| + huge pages and a ballast of 512 MiB | 33,300 |
| + a time slice of 300 µs | 36,200 |
| + after 250 µs, without spinning | 18,900 |

A reader also leaves whenever its request blocks. The interval therefore limited the rate of blocking requests, and with it everything.
I should have taken the profile first: it shows that there was little to gain.

## Fewer walks, and processors for the network

One mount on the VM with two processors, a fifth of the keys, 6,000/s offered, alternately:

| | Carried | Reads per second that had to ask a node |
| --- | --- | --- |
| Before | 3,897, 4,989, 5,126 | 204-347 |
| + short waits count only where changes are frequent; a walk gets the content; 509 `/proc` files stay open instead of 61 | 5,423, 6,089, 5,623 | 439-477 |
| + a third processor, which no reader takes | 5,742, 5,589, 5,602 | 66-91 |

The three changes of the second row were measured together. Before them any stall made `fares/`, with 30 writes a second, look
contended. The third row carries no more on that saturated machine, but its leases no longer lapse behind the readers.

## Spinning

One mount on the VM with eight processors, alternately: three runs at 2,700 operations/s, and six of `tools/fusebench -depth 2`.

| Who spins | Mount's cores | Warm read p99, ms | Opens/s, 1 thread | 16 threads |
| --- | --- | --- | --- | --- |
| The poller for 100 µs, other readers for 30 | 1.16-1.18 | 26-57 | 1,522-4,835 | 28,075-31,402 |
| Only the poller | 1.04-1.08 | 16-21 | | |
| **Only the poller, for a lone thread** | 1.04-1.16 | 16-24 | 1,333-4,309 | 22,476-28,309 |

Sixteen threads in a closed loop lose about 12%, and open-loop traffic gains, so the last row was chosen. The spin after a large
reply was not measured again.

## The target is not shown

Three full runs at 40,000/s, one for each row above, were void: the host withheld 711 CPU seconds in 258 s. In their quiet seconds
warm-read p99 was 3 to 8 ms. The best run on a quiet host is the profile's, of 16 s and before the last two sections. It carried
40,000/s, and 60 operations failed. Warm-read p99 was 3 to 6 ms in eight of its seconds and 12 to 52 ms in the others, of which
the last four include the profiler. I suspect collections for the spikes, and did not confirm that.

Two of the void runs had about 2,000 `EHOSTUNREACH` errors each, which were not analysed.

## The null server, and 60,000 operations/s

The target of 60,000/s is **missed**, and no change below is shown to raise the highest rate.

**The roofline.** `scripts/figures.sh DIR 'null 60000 90000 120000'` offers the benchmark's gets to two servers that have the mount's
request loop and do nothing else. On 32 vCPUs they met the SLO at 60,000/s, with a p50 of 0.75 ms and a p99 of 2.6 ms, and saturated at
86,000-88,000/s (one run each). A get cost the server 150 µs and the generator 152, so 60,000/s takes 18 cores before any work.

**The mount,** with `booking.yaml` and a site down, in 3 s at nice -10 in which it carried 38,000/s. It had a backlog, because the host withheld 4 to 5 cores.

| For one operation | User, µs | Kernel, µs | Counts |
| --- | --- | --- | --- |
| Mounts | 124 | 185 | 6.5 messages, 1.1 times scheduled, 0.6 reads from nodes; up to one page fault while the heap grows |
| Generator | 32 | 147 | |
| Nodes | 131 together | | |
| The machine | | | 9.2 context switches |

That is 620 µs, or 37 cores at 60,000/s. The nodes' 5 to 5.5 cores hardly depend on the rate. With those and the null server's 18, the
handlers would have to fall from about 160 µs to well under 100. Their profile is flat: no function has 2% by itself.

| Change | By itself | Decision |
| --- | --- | --- |
| A lookup reads the node table once, a read finds its descriptor without the lock, and a counting filter skips the volume's lock | By the counted call sites, from about 25 acquisitions of the table's lock for an operation to 13, and from 14 of the volume's to 11. CPU time for a message was 59-64 µs before and 61 after, at equal steal: no gain is shown | Kept |
| A put confirms a cached process ID with `tgkill` instead of reading `/proc/TID/status` | Not timed | Kept |
| Only the last reader sleeps (the commit "fusedevice: let only the last reader sleep") | The null server at 12,000/s on six busy vCPUs, six runs each: 109-117 µs against 116-131. But two of its runs fell 400 ms behind, and none of the others. The cause was not found | Reverted |

I expected the sleeping reader's needless wakeups to be a large share. They are about 6%.

**Void comparisons.** Four runs switched one setting every 4 s: the record cache's maintenance inline, no walks, a spinning reader, 11 readers,
nice -10, timer slack, short time slices, a validity of 12 ms, huge pages, and 16 to 96 processors in the generator. The host withheld
385 to 840 CPU seconds from each, and the carried rate followed the steal time rather than any setting. They remain to be tried.

**Not changed.** A lookup that replaces a busy file's node may list every process's mount namespace. That was 6.5% of one overloaded mount's profile.
