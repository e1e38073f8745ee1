# The audit log

Puts and a recursive delete left no key in any log, even at `debug`, and nothing said who had drained a node.

| Option | Result |
| --- | --- |
| Lines in the node's log | Its writes block the request, and journald's rate limit would let refusals displace everything else |
| Records in the store | Replicated, but each refusal would cost a commit across the WAN, which anybody without a credential could cause. Nothing is recorded while the cluster is down |
| The credential in the change feed | Complete and ordered, but it enlarges every log entry and has no refusals |
| One file for each node | A flood at the permitted rate would rotate the administrative records away in hours |
| **A queue and a set of files for each category** | Chosen |

No request waits for the disk: a node with a hung or full disk must still revoke a certificate and delete. The price is that a crash drops the queue without a count, which `start` and `stop` records make visible.
Only administrative records are synced, because other syncs would compete with those of the log on the same file system.

The limit on refusals is 10 a second for each proven credential and address, and 100 in all. A claimed S3 key is not part of that identity, or a caller could vary it.
Ten callers together can still take the total, and the `lost` records then name up to 32 callers.

JSON's escapes were not enough for keys. They cannot hold invalid UTF-8, and `jq -r` turns `\u001b` back into an escape character. Texts are percent-encoded first.
An S3 refusal has only its error code, and the claimed ID only if that has an ID's length: a user who swaps the two variables sends the secret in that field.

`CreateBucket` was administrative at first. Any unrestricted access key can repeat it without a commit, and so turn that file over, so it is a change. Lifecycle rules stay administrative, because they delete data.

## Cost

Three alternating runs on a 32-vCPU AMD EPYC machine, with nine nodes and the load on it and 20 to 40 ms between sites:

| | Without the audit log | With it, and `audit.changes` |
| --- | --- | --- |
| 20,000 puts/s for 8 s: CPU seconds of the cluster | 63.7, 57.8, 60.3 | 66.4, 62.8, 61.5 |
| Commit p99, ms | 70.3, 66.4, 66.4 | 74.8, 66.7, 66.6 |
| Records of changes, with the preload | | 280,002 of 308 bytes, none lost |
| 1,280,000 refused reads from 64 goroutines: seconds | 15.6, 14.8, 14.9 | 16.5, 15.1, 15.3 |
| CPU seconds of the nodes meanwhile | 27.7, 24.3, 25.0 | 27.4, 25.3, 25.0 |
| Refusals written + counted as lost | | 350 + 1,279,650; 330 + 1,279,670; 330 + 1,279,670 |
| Bytes that they took | | 92 to 98 kB |

The median with changes is 4% more CPU time, inside the spread of the runs without. It is off by default for its volume: 2,000 mutations a second on a node fill 64 MiB in under two minutes.
