# One budget for hedges and retries

## Problem

On 300 starved nodes a client made 1.6 to 2.2 requests for each operation, and a router over 5 attempts for each lookup. The extra attempts kept the nodes slow
after the load had fallen. Only a client's retries after a rejection had a budget. A router's hedges had one while the replica answered others, which a
starved replica does not for 100 ms at a time.

## The rule

Each client and each router has one `admission.RetryBudget`. Every attempt after a call's first costs one unit, unless the previous node is known to be down.

| Question | Choice | Rejected |
| --- | --- | --- |
| What is known to be down? | It refuses to serve, its connection is lost, it is evicted, or it has owed a reply for 1 s | 150 ms of silence, which is what a starved node looks like |
| A site falls silent, and is not yet known to be down | The budget saves half a second of its sender's traffic, and at least 100 | A fixed burst of 8,192, as in the prototype. It lets a light client double its load for a minute |
| A cut-off node fails all its requests at once | The call waits for a probe, one round trip, and then leaves for free | Paying first. The site's loss would empty the budget |
| A hedge finds the budget empty | The call keeps waiting for its attempt, which also holds its place in the window | Failing a call that a slow node would answer |
| A retry finds it empty | The call fails at once | Waiting for budget. In the prototype such lookups timed out after 3 s |
| A commit that may have been sent finds it empty | The client waits, and sends nothing. A router reports an unknown outcome to the client | `ErrOverloaded` would be false, and an unknown outcome costs a mount its data |
| An outage earns nothing | Retries may overdraw by 500, and 20 a second are repaid. Hedges may not | One floor for both. Useless hedges would take the retries of a light client |
| Every replica refuses, as when leases lapse | A circuit breaker for each node, method and partition lets one call probe. The others wait and send nothing | Failing them, which turns a lapse of 200 ms into errors |

Heartbeats and operators' commands are free. So are transfers of blocks, whose slots already bound the attempts in flight.

## Results

`internal/test/loadsim` runs the real loops over modeled nodes in virtual time. Three seeds each. "Without" is the same code with that one mechanism
removed, not the previous release.

| Scenario | Mechanism | Without | With |
| --- | --- | --- | --- |
| Client, nodes that run every 350 ms | Budget for hedges | 2.84-3.07 attempts a call | 1.11 |
| Router, executors that run every 250 ms; 800 ms | The same | 1.57-1.85; 2.98-3.05 | 1.12; 1.12 |
| Router, all replicas refuse for 2 s | Circuit breaker | 21-22 | 1.19-1.21 |
| Router, 300 ms of queue in the site | Slowness moves nothing out of the site | 98% of the calls left it | 14%, the hedges |
| Client at 30,000 calls/s, paused for 400 ms | Room for the burst, and a probe that counts ticks | 852-872 failed | None |
| Client, site killed, refusing or silent, with an empty budget | | | None failed. The longest took 0.12, 0.12 and 1.13 s; 0.28 s for the silent site with a budget |
| Client at ten times the capacity | | | 92% of the capacity completes. 75% if a request takes 16 ms, because the least window of 64 then exceeds the node's queue |

## What the simulation found in my first version

- I measured a node's silence from each attempt's start. With an empty budget every lookup then waited 1 s for each silent executor, and most timed out. Silence now belongs to the node.
- Replies to heartbeats ended that silence, although they use another connection.
- Two slow executors overtook each other in turn, both were suspected, and all lookups left the site. A winner is now cleared.
- Under the race detector, calls left a silent site's first node before the same tick had suspected the others, and spent the budget on those. They now wait for the end of the tick.

By reading: a router went on hedging a call whose first attempt had been answered. And a client whose chosen node was suspected just before the send waited 4 s for it.

## A pause of the client

[The client's queue](client-queue.md) has replaced this.

The calls that fall due during a pause start together, and found room for only 1,024 waiters. A prototype let all calls wait for a second. Near saturation it
failed up to 25 times more calls than before, so only the half second after a late tick of the monitor gets the larger queue, and only if no tick was late in the second before. Sustained overload sheds as before.

## Limiters and loops that remain

Deleted: `repeatPermits`, `hedgePolicy`, `MaxHedgePostponement` and the scheduler's semaphore trigger. The other limiters bound different resources, and no run showed two of them
interacting, so they stay. Of the seven nested commit loops, the two that repeat after a failure of a node share the rule above. The others repeat after a
decided outcome (a conflict, a stale layout, a refused deadline) or a lost forward, and do not multiply with delay.

## Handshakes

- A node whose credential is rejected, as a removed one's is, lengthens its redial interval by a quarter each time up to a minute. It was 100 ms.
- A client dials at most one home in each tick of 25 ms. It was eight.
- Packs make every node of a site read from every other, at the peak of the load. **That burst remains,** bounded by four dials at a time for each site. I let each node dial one
  neighbor a second beforehand, and removed that again: it made a starved, new cluster slow before any load (run 4 below), and no run with packs showed its gain.
  A rate limit on dials was not built: reads would wait for it, and be hedged to other sites, which dials more.

## On real processes

A workload of half reads and half puts of 1 KiB, at 50 times its base rate for 20 s, on a cluster that had just started, with nine metadata nodes in a site. The machine had a
load average of 120 to 320, and other work shared the cores, so only the counts mean much. One run each, alternating. No history had a violation, and nothing was copied.

| Run | Binary | Succeeded; unknown | Routers' hedges | Evictions during it |
| --- | --- | --- | --- | --- |
| 1. 120 nodes and the generator on 4 cores, 204,000 operations | First version | 63,433; 38,568 | 38,671 | 0 |
| | e1d72aa | 87,329; 59 | 83,344 | 0 |
| 2. The same | Only an isolated pause gets the larger queue | 27,701; 35,573 | 31,747 | 0 |
| | e1d72aa | 81,997; 8,143 | 105,902 | 0 |
| 3. 90 nodes on 3 cores, the generator on another, 153,000 operations | As in 2 | 71,355; 2,004 | 27,267 | 2 |
| | e1d72aa | 114,611; 0 | 89,551 | 9 |
| 4. The same | And fewer renewals after late lookups | 108,877; 832 | 25,599 | 10 |
| | **And no dialling beforehand: the present code** | 139,546; 5 | 26,348 | 3 |
| | e1d72aa | 115,064; 0 | 61,958 | 0 |

In runs 1 and 2 the generator itself was 5 to 10 s late, so they mostly show who reached its timeout first. Hedges fell to about a third in every run, but I was wrong to expect that
alone to raise the throughput: my first versions added work of their own, which no simulation modeled. The present code has one run. In it the nodes got 1.34 requests for each
successful operation, against 1.88, the preload and the audit included. Both binaries failed nothing from 3 s after the load fell, and e1d72aa's p99 was back sooner. Overload with evictions is therefore still a known issue.
