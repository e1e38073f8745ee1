# Faults at the limit, with dedicated voters

A model ran these cases on real processes, on four cores of a shared 32-vCPU machine, with round trips of 20, 30 and 40 ms. The disks were in memory, except under the history checker.
"Before" is 6af3a96. Each figure is from one run, and the processors were mostly saturated, so latencies show recovery and not the product's speed. No checked history had a violation.

Most runs have nine metadata nodes in a site. With 18, and so three executors, **the 54 idle nodes take 3.3 to 3.7 of the four cores,** because each sends every other a heartbeat ten times a second.

```sh
tierstore dev up --dir DIR --detach --nodes-per-site 9 --metadata-nodes-per-site 9 --memory-limit 384MiB --inline-budget 512MiB --settings FILE
tierstore bench WORKLOAD --dir DIR --progress
```

A long log comes from `metadata: {replace_after: 600s}`, an absent site or executor, and 400 puts of 48 KiB a second. The load falls to 30 operations/s before the restart or the return.

## A site, and a site plus a node

27 nodes before the fixes, 30,000 keys of 4 KiB, and 1,500 operations/s of which half are writes, from the two other sites. No healthy node was evicted.

| Fault | Write stall: site, then node | At their return | Then serving after |
| --- | --- | --- | --- |
| Site killed for 25 s, and an executor | 230 ms, 42 ms | 497 ms, with 140 MiB of log | 9 s |
| Site wiped for 15 s, and a voter | 229 ms, 602 ms | 1,477 ms | 7 s |
| Site paused for 10 s, and a voter | 252 ms, 589 ms | 408 ms | About 6 s |

Of 187,500 operations, 309 were rejected as overloaded, and 617 went to the paused node.

**54 nodes did not survive the return.** They took the loss of the site and a voter, at 200 operations/s with the fixes. When those 19 processes started again, writes stalled for 21 s; before the fixes, at 500 operations/s, for over 28 s.
No processor time was left, and connections were closed as silent. That is the known overload of a machine with too many nodes, and says nothing about nodes with their own processors.

## A return to a long log

| | Log | Slowest commit | Failed calls | Evictions of survivors | The site serves after |
| --- | --- | --- | --- | --- | --- |
| Before | 427 MiB | 7.5 s | 328 | 7 | 55 s |
| Before, again | Not recorded | 6.0 s | 40 | Not counted | |
| [Fixed](bug-stall-unpaces-returning-site.md) | 544 MiB | 0.3 s, with a stall of 0.4 s | 0 | 0 | 78 s |
| Fixed, again | Not recorded | 0.5 s | 0 | Not counted | |

Before the fix, with 865 MiB of log and `memory_limit: 256MiB`, the surviving voters reached 333 MiB and spent half their time collecting garbage. That run was not repeated.

**Open: links that are half full.** Until a returning site leads a stream, each of its voters gets its own copy from the leaders, at twice the log's growth. Its first voter to join then feeds the whole site alone.
This was seen only in the simulator: 27 nodes, 20 MB/s of log, links of 75 MB/s of which the busiest carried 38, and an absence of 3 s under load. `TestReturningSiteLeavesCommitsFastOnHalfFullLinks` is expected to fail.

| Option | Worst p99 of a second | Seconds above 200 ms | Rejected |
| --- | --- | --- | --- |
| **As it is** | 2.0 s | 7 | 0 |
| One pace for the three voters of a site | 2.6 s | 7 | 1,066 |
| A window of unacknowledged bytes that a sender's catch-ups share (commit 2a2f9fc), in six variants | 1.3 to 1.9 s | 8 to 10 | 0 |
| Its first sketch, which counted no Raft append to a voter whose feed was current | 0.7 s | 6 | 0 |
| The site leads only when all its voters have joined | 2.0 s | 6 | 0 |

I expected the window to bound the queue, and so the latency. It did for three seconds, until the first voter joined, whose current entries alone exceed its link. I did not find why the sketch did better than the finished versions.
The next thing to try is a relay tree in the returning site before it leads, with its voters joining together.

## A crash of all nodes

| Absent | Log | Outage before | [Fixed](bug-crash-replays-log-at-returning-pace.md) |
| --- | --- | --- | --- |
| One executor; the log's last second is quiet | 289 MiB | 67.5 s | 5.9 s |
| The same | 29 MiB | 2.7 s | |
| A site; its last second is busy before the fix, and quiet with it | 821 MiB before, 860 with the fix | 32 s | 14 s |

With the fix the four cores are saturated throughout, and nodes stay under their memory limit. That is 60 MiB of log a second for 18 processes, each of which still fetches entries that its executors have stored.
A later run had 1,153 MiB of log, one executor absent, and eight vCPUs. A listing succeeded after 8.1 s, and `status --check` after 10.2 s. No node exceeded 311 MiB of its 384, and every site returned the right content of all 100 keys.
The runs with a site absent were stopped after their audit and before the checker's verdict. A crash of all 27 nodes under load, with 111 MiB of log and the fix, was checked:
writes stalled for 6.7 s, and 2 of 16,170 operations failed.

## The stampede

`workloads/stampede.yaml` with 6,000 pages, `--rate 3000 --clear-caches`, and 18 nodes a site of which nine are metadata nodes, before the fixes. The figures are the sums of the survivors' `status --json`.

| After the kill | Reads of the durable tier | From another site | Coalesced misses | Rejected |
| --- | --- | --- | --- | --- |
| 3 s | 1,715 | 53 | 121 | 0 |
| 16 s | 3,037 | 62 | 123 | 0 |

The lost site had 2,000 pages, so one read of each in each surviving site would be 4,000. Its clients made about 16,000 reads in that time. None of the 75,000 operations failed. Writes stalled for 461 ms.

## A rolling upgrade from df01aae

27 nodes under 600 operations/s from the Go client of df01aae were stopped and restarted in turn, in 60 s, and finalized. No call failed and no node was evicted. Commits had a p99 of 117 ms, and of 191 ms in the worst second.

With 54 nodes, no injected delay and 100 operations/s, the load ended after 34 nodes, all voters among them, so that upgrade was not finalized. None of 20,000 operations failed.
The four cores were saturated: commits had a p99 of 1.6 s, and there were 34 evictions for silence or lag.

## The independent history checker

27 nodes with the first two fixes, 45 s each, through the mount, the Go client and S3. The longest stall excludes the times without a majority.

| Faults | Successful calls | Longest stall of the cluster's writes |
| --- | --- | --- |
| All nodes crash, also during recovery | 33,512 | 0.15 s |
| A site, and a leader of another | 127,312 | 0.64 s |
| Faults while a wiped site rebuilds | 74,707 | 1.11 s |
| A site and a node until the log leaves memory | 126,812 | 0.36 s |
| A site just after another has returned | 72,664 | 1.62 s |

The last exceeds the 750 ms that is documented for spare processors, and is within the allowance for starved ones. It was not repeated on more cores.
