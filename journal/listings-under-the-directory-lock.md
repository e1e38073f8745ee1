# File calls that took 30 s in the fault tests

**Found by** `TestDedicatedVotersRelayThroughFaults`, which failed twice in two runs beside other work with "file call has not returned after 30s", for listings
and renames. `TestPackedValuesSurviveFaults` and `TestRestoredDiskServesNoOldState` had failed in the same way. Clients' commits took 200 to 400 ms then, instead of 50 to 70.

## Cause

The load uses one directory, whose [kernel lock](directory-lock.md) is held across each rename, unlink, page of a listing, and lookup of an uncached name. Each of those waits for
commits or for reads of keys that are being written, so the lock saturates once a commit takes about 200 ms. A listing of 1,000 names takes it five times.

To reproduce that without a lack of CPU, a patched build delayed every sync by 100 ms, which gave commits of 190 ms. One mount had the tests' usual load for 20 s, beside 200 puts a second of a client. A trace of
its requests showed that listings held the lock for over half of the time:

1. A listing above 256 entries dropped its short first round, and took a new snapshot. Under steady writes each snapshot waits about one commit until it is stable.
2. Each page waited for the commit of every new local file in the directory, even of those that sort after the page.
3. The first page had 256 entries, so 1,000 names needed two.

## Changes

Each row adds a change. The two figures are from two seeds, with the four builds running side by side.

| Change | Lock held by listings, s of 20 | Listing p50, ms | Put p50, ms | Slowest listing, s |
| --- | --- | --- | --- | --- |
| Before | 11.4, 12.1 | 3,706, 1,819 | 1,377, 843 | 5.7, 3.6 |
| The long round keeps the first one's snapshot, unless that has expired | 8.4, 10.1 | 1,529, 1,165 | 667, 668 | 5.1, 4.0 |
| A page waits only for the new files inside it, and is then read again | 7.6, 7.2 | 2,037, 1,251 | 607, 581 | 3.8, 2.6 |
| The first page of a contended directory has 1,024 entries | 5.2, 4.4 | 750, 748 | 388, 397 | 3.3, 2.3 |

With commits of 270 ms the lock is saturated before and after, and a listing takes 7 s. The second change costs a further request when a new file inside the page commits during the listing.

## What failed

**Answering every repeated lookup from its walk.** When many threads open one file for `sendfile`, each needs an inode of its own. The kernel has one entry for the name, so all but one repeat
their lookups under the lock, and each repetition reads again. With commits of 350 ms such lookups held the lock for 19.7 s of 20. A walk answers only two of them.
Letting it answer all gained nothing in any run, and raised the number of lookups by half. Each change of the inode may also list the mount tables, which took 30 to 150 ms beside 850 processes.

**Wrong guess.** Delaying all disk operations seemed as good as delaying syncs. It also slowed the executors' reads, so that listings took up to 3.4 s and hid every gain.

## Open

The repeated lookups above, and a rename onto a key that others write several times during one commit. That holds the lock for six or seven commits until its reservation takes effect.
