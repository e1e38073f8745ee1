# Packs while a site is lost

## Problem

On 900 nodes with three full sites, 21 metadata nodes in each and `voter_bandwidth: 200MiB`, a site was killed at about 1.2 million operations a second. Its voters were evicted after 0.3 s,
but commits halved for 8 s. One run, in windows of 4 s, for the two surviving sites:

| Seconds after the first kill | -7 to -3 | 1-5 | 5-9 | 9-13 |
| --- | --- | --- | --- | --- |
| Commits a second | 70,000 | 40,000 | 56,000 | 74,000 |
| Mean time of a pack, ms | 84 | 385 | 216 | 155 |
| Packs that failed, of all, a second | 4 of 1,593 | 340 of 893 | 99 of 1,881 | 42 of 1,920 |
| Packs that a coordinator replicated itself to four or more nodes | 5 | 216 | 317 | 238 |
| Sent by all coordinators to site 0 from site 2, MB/s | 20 | 98 | 134 | 80 |
| Mean wait for admission to the log, ms | 1 | 927 | 517 | 62 |

A failed pack leaves its values in the log, which could not carry them. The fourth row also counts destaging.

My first guess was that packs only waited for the dead site. But the map marks its nodes as down after about 2 s, and packs failed for ten more. The surviving nodes accepted about 35,000 new connections
in that time, two to three times the earlier rate. The samples do not say who dialled, and are too coarse to separate the causes below, which are read from the code.

## Causes and changes

| Cause | Change | Rejected |
| --- | --- | --- |
| Until the map says down, a pack tries five nodes of the lost site in turn, or waits 200 ms or more for a silent one. Each writer must find that out for each node | A pack treats a site without a member in the roster as late, and sends 2+2 copies at once | The same for uploads: no commit waits for their 2 s, and a returning site would get no copies until it has rejoined. Marking the nodes down with the eviction: that moves homes and starts repair |
| The second holders in the surviving sites had no connection. Every group needed its handshakes at the same instant, on full machines | After a pack with three copies, its writer dials the second holder of each site. By calculation that adds 30 handshakes a second to the cluster | Always four copies: a third more bytes and files |
| After 300 ms, or one late ping, the coordinator abandoned its delegate and sent four copies itself, over connections that it did not have | It waits for a delegate that answers pings, and for a suspected one twice the mean time of its packs, up to 300 ms | Waiting for both: the copies and handshakes would remain |
| A write pinged each holder after 20 ms, even while it dialled. The ping needs a connection of its own, so its handshake counted as silence, and the next node was dialled | Writes follow the rule of reads: no ping during a dial, or before eight queue delays | |

Each but the last has a test. None was measured by itself, since the simulator's block store has no connections and no suspicion.

## Other findings of that run

- **Execution took 62-78 ms at up to 77,000 commits a second,** against 250-300 ms in the run before. The log carried 40-50 MB/s instead of 65-90, and no voter sent over 115 MB/s just before the loss, so the relays' links had probably been the cause.
  With half as many executors and a site more, the runs differ in more than that.
- **The second hop is 7-8% of the homes' reads, not a quarter.** The tier `neighbor` also counts a read whose lookup has returned a record. The cache's own counter had 63,000 of 960,000 reads a second, and 111,000 of 1,320,000.
  Another 8% came from a block's holder. Reading from the holder instead of the key's home would save no packet, so I changed nothing.
- **Stability follows the slowest executor that keeps a gate lease.** The log reached most executors 27-45 ms after its timestamp and the slowest leased ones after 50-52, and stability took 35-50 ms. After the loss, three of 36 were at 106-128 ms with
  one of five vCPUs idle, and it took 150-240. A gate bounds a lease at 1.25 times the median request of its holders, and that median rises under load. A tighter bound would move those executors' lookups to partners that
  are nearly as full, so more executors are the safer remedy. The ages include the lead of the log clock, so only their differences count.
