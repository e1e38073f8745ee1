# One round trip for a file operation

## Problem

On separate machines a get through the mount asked the metadata service four or five times: for the directory, the file,
the open and each read. Each result came with a validity of 3 ms, but that counts from the start of the read, and the round
trip took as long. On one machine the same happened under load, once the kernel's queue made the messages of one get take
3 ms. The work per operation then doubled, so a site's loss at 24,000 operations/s started a collapse that did not end.

## Options

| Option | Status |
| --- | --- |
| The reader chooses the validity's length, up to 20 ms | Kept |
| A cluster setting for that length | Not built: it helps a slow network, but not a backlog |
| Long leases on directories, with pushed invalidations | Not built: one paused mount would stall every write (`cache-leases.md`) |
| The open reuses its thread's lookup at any age | Not built: it saves one request of three, and an `O_PATH` reopen would skip a permission change |
| The mount fetches a small file's bytes by ticket | Not built: a small segment's home is chosen by the object's key, which a ticket lacks |

## What was built

1. **The length is measured.** The mount adds the 90th percentiles of its round trip and of the time from an open to the read
   that finds the end. A directory that was read in the last 100 ms gets 20 ms, and is refreshed after half of that.
2. **Only a validity that delays a receipt is penalized.** Every put and booking through the mount looks its key up and then
   writes it. That counted as a delayed write, so the key lost its leases for up to 8,192 lookups. But the writer's own site
   has the batch 10 ms or more before the other streams arrive, and the validity has ended by then.
3. **A lookup waits for the content** in a directory whose lookups lead to reads, and in every view. It does not where files
   are also opened for writing, because `O_CREAT` waits for all first lookups there.
4. **A node answers from the validity of its own lookup,** so an open that does need a request repeats no metadata lookup.
5. **A view reads from its lookup,** and its lookups are suspended like the volume's.
6. **A repeated path is read at once.** When a directory's result has expired, the names that followed it twice in a row are
   read in parallel. My first version put them in the directory's request, where a write in flight of a wrongly predicted
   file would have delayed every path through that directory.

## Results

A proxy added about 3 ms to the round trip between one mount and its nodes. `booking.yaml` with a tenth of the keys, three
names in a path, 1,500 operations/s, on 6 vCPUs of a busy machine, three alternating runs:

| | Requests to nodes per operation | Warm read p50, ms |
| --- | --- | --- |
| 8f28fd9 | 4.25, 4.25, 4.25 | 33.7, 32.6, 35.7 |
| All six changes | 1.33, 1.31, 1.32, of which an estimated 0.3 refresh directories | 6.4, 5.1, 5.7 |

`booking.yaml` with site 1 killed, 32 vCPUs, 24 s, alternately, one run at each rate. Cells are requests to nodes per
operation, and the warm reads' p50 / p99 in ms.

| Operations/s | 8f28fd9 | 1859363: the round trip of 1, with 2, 4, 5 and 6 |
| --- | --- | --- |
| 18,000 | 1.48; 1.32 / 4.6 | 1.30; 1.23 / 3.8 |
| 24,000 | 2.88; collapsed | 1.26; 1.10 / 4.1 |
| 30,000 | 2.28; collapsed | 2.29; collapsed |

These changes were not measured one by one.

The cost: a write waits for up to 20 ms if another site has just read its key over a slow network, and so does a change of
a directory in use. Later writes wait behind it. On one machine commit p50 and p99 did not change.
