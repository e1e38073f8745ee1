# A mount that uses another site

The walks of `directory-lock.md` have replaced steps 3 and 4. The results here were not measured again.

## Problem

After a failover a round trip takes 20-40 ms. No validity was longer than 20 ms, so every kernel message paid one. The kernel
also locks a directory during the lookup of an uncached name, exclusively for `O_CREAT`, so a directory took about 25 creates a
second. A local cluster hides all this, because it delays no client's link. The test uses proxies.

## What was built

1. **A validity that outlasts the round trip:** the probe's round trip plus 11 ms, and two round trips for a directory, which is
   refreshed while in use. `Directory.Reset` now waits for the validities that were granted, not for the longest possible one.
2. **An open reads its whole path at once.** The mount reads the path from the caller's memory. It is only a hint.
3. **The read happens outside the lock.** The locked lookup fails with `ESTALE`. The kernel then walks the path again
   (`do_filp_open`), and the first lookup of that walk revalidates a cached name without a lock, so it can wait.
4. **The repeated lookup uses that result at any age up to 1 s,** because it was read inside the same system call. Each lookup
   of the thread must lead closer to the name, and the directory must have kept its version.

The kernel repeats a call once. So only opens are deferred, and never a thread that may have had `ESTALE` in this call. The
price: if a deferred open meets a second race, such as a deletion through another interface between its lookup and its `OPEN`,
the caller sees `ESTALE`. A name in the root, or one opened relative to its directory, has no earlier lookup to wait in.

| Rejected | Reason |
| --- | --- |
| Bindings across sites | Each write of a bound key would wait a round trip for its acknowledgement |
| The reads reuse the open's result | They are later calls, and could return an overwritten version |
| Answer the lookup with a guessed file, and decide in `OPEN` | With symbolic links the mount cannot know that the name is the last one |

## Results

Nine nodes on a busy machine, site 1 killed, 30 ms to the others through proxies, from Python. First 15 gets of a path of six
names, 200 ms apart; then 400 operations/s for 4 s, of which 80 writes and 80 gets a second share one directory. p50 / p99 in ms.

| | Deep get when idle | Get | Put | Create |
| --- | --- | --- | --- | --- |
| Before; 168 calls failed with `EBUSY` | 454 / 529 | 262 / 8,085 | 5,828 / 10,267 | 6,941 / 10,302 |
| Again; 200 failed | 443 / 447 | 256 / 10,123 | 5,818 / 10,257 | 6,290 / 10,292 |
| Steps 1 to 3 | 36 / 79 | 46 / 5,066 | 4,444 / 8,661 | 5,138 / 8,580 |
| All four | 35 / 42 | 34 / 43 | 105 / 223 | 105 / 195 |
| Again, alternating with the first rows | 35 / 42 | 34 / 76 | 103 / 142 | 102 / 117 |
| Again | 33 / 37 | 32 / 38 | 99 / 107 | 99 / 110 |

I had expected the cache to answer the repeated lookup. But a thread that waits 11 ms for the lock finds its result expired and
reads again under the lock, and so does each thread behind it. Steps 1 to 3 were not measured separately, nor was the delay
that the long validities add to other sites' writes.

## A file that was just written

A later limit of 12 ms on the validity of a key that was written in the last second (`read-routing.md`) made every call on such
a file take a round trip. Reusing the walk's result for the open would save only one of them, since reads are later calls.

The limit is meant for keys that are written constantly, so it now starts when a leaky bucket of three writes, which drains one
a second, overflows. Beyond that burst a key still delays at most one write a second by a long validity.

On an 8-vCPU VM, 15 gets 100 ms after a put took 131 / 133 ms before and 35 / 36 after. The mixed load did not change: gets
33 / 37, puts 100 / 132 and 100 / 131. A file that is rewritten more often still costs a round trip for each call.
