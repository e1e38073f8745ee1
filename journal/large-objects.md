# Large-object bandwidth

## The problem

One stream should reach 70% of what the hardware allows. `BenchmarkLargeObject` writes 3 GiB from one client and reads it
in another site, on nine processes that share a VM with 8 AMD EPYC vCPUs and one virtio disk. `dd` on that disk:

| | MB/s |
| --- | --- |
| Buffered write and sync | 184, 422 |
| Direct write, 4 MiB | 1,300, 1,200 |
| Direct read, 1 MiB | 1,300, 1,600 |

So the limit is about 420 MB/s for three copies, and 1,450 MB/s for a cold read. A profile of the released code had 16% of
all samples, idle included, in the kernel's first touch of fresh pages, which is unusually slow on these VMs.

## What each change gained

Alternating runs, in MB/s. The groups ran some minutes apart, and the VM's speed drifted in between.

| Version | Write | First read | Cluster CPU s per GB, write and read |
| --- | --- | --- | --- |
| Released | 206, 244, 237 | 296, 403, 416 | 28-30, 11-13 |
| `O_DIRECT` from 2 MiB, pooled frames, home at the replica | 302, 303, 354 | 319, 275, 365 | 14-16, 10-12 |
| The same, second group | 372, 406, 400 | 299, 463, 374 | 11-12, 7-10 |
| Spans of 512 KiB, and a rate limit on scans in a full disk cache | 425, 432, 390 | 602, 719, 678 | 11-12, 5-6 |
| The same, third group, after other work on the transport | 452, 449, 442 | 747, 785, 754 | 10-11, 5 |
| The client reads each block from its holder | 440, 422, 449 | 988, 1,017, 984 | 10-11, 4 |

A wrong guess: that removing a hop would speed up reads by itself. Direct reads of 64 KiB lost the kernel's read-ahead, and
with eight in flight per node the machine was half idle. A span is one request and one disk read for eight segments. It
is split again for the caches, so a range read still fetches and finds 64 KiB. Caching spans whole was rejected on paper:
the same bytes would be cached in two sizes.

Packs stay in the page cache, since their objects are read soon and one at a time. Uploads between 256 KiB and 2 MiB
were at first buffered like them, which took 36% of the CPU in an overload of 1 MiB writes. They are now written directly
too; the gain was not measured.

## What is left

Writes are at the disk's limit. Cold reads are at about 69% of it. A byte is still checksummed four times on its node and
copied about as often, and the node's call to its own block store is encoded like a remote one.

## The second read is not yet a cached read

`tools/operationbench` put a warm read of 1 GiB at 51-60% of loopback, where the benchmark before it had 89-111%. The first
guess was its copy into a buffer. Discarding the bytes gained nothing (803-942 ms against 520-1,002), and loopback was as fast
into 1 GiB of memory as into one reused buffer. The second guess was a regression. Six reads in a row with `tierstore get`, in ms:

| Commit | 1 | 2 | 3 to 6 |
| --- | --- | --- | --- |
| 8f28fd9, two runs | 928, 853 | 499, 556 | 354-434 |
| 2f2e68e, two runs | 1,056, 853 | 601, 536 | 352-434 |

So nothing regressed: the tool times the second read, and the old benchmark timed later ones. Making the second read as fast
was not tried.
