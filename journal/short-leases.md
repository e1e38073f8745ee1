# Short leases, bypasses and fast elections

Simulated figures are from `internal/test/simulation`, at round trips of 20, 30 and 40 ms and a batch interval of 8 ms.

## Problem

One silent voter stopped all writes for 520 to 830 ms, and a silent site for 430 to 480. Both waited for an eviction. The site's 450 ms were:

| Step | ms |
| --- | --- |
| The last request for a lease is up to one heartbeat old, and the last receipts are still in flight | -50 on average |
| The roster lease, with its margin for clock rates. Detection (280), the revocation (30) and the election (90) run beside it | 404 |
| Five reports that the grants have ended reach the control leader | 15-20 |
| The removal commits and reaches every root | 45-60 |
| The next round | 4-8 |

**The floor.** A site that reads locally holds a lease from the other two, and the stall is at least that lease. To keep reading when its
grantors' site dies, a holder needs the time for one unanswered round trip and one to the third site: 80 ms at 40, plus the renewal period and
any allowance for jitter. An election needs detection, a round trip for votes and one for a commit. So the floor is about 100 ms with no
allowance at all, and a further 20 for the news to cross the WAN. The 200 ms below are that, a period of 60 ms, and 45 ms of allowance.

## Options

| Option | Verdict |
| --- | --- |
| Shorten the roster lease and the eviction timeouts | Not built. An eviction costs a probation of 1 to 8 s, so it must stay rare, and heartbeats of 30 ms go between all processes |
| Nested gates: each voter holds a gate's lease from a sibling | Not built. It does nothing for a site, two siblings would hold their receipts for each other, and the last voter of a site would have no gate |
| A lease from any one member of another site, and a bypass by all of them | Not built. It needs a rule for a roster of one site, and that rule races with joins |
| Requests and grants carried down and up the relay tree | Not built. It adds no packet, but a grant is 60 to 70 ms old on arrival, and rounds stop exactly when a leader is silent |
| Bypasses that run 100 ms ahead, so that they need not follow each round | Not built. Every resumed voter would wait that long to read, about seven times the present time without a lease |
| **A second lease from a quorum, whose holder chooses its grantors and durations, and a quorum of bypasses** | Chosen |

Safety is one intersection of quorums (H33 to H35), and all else is policy. A holder that asks only its two siblings and three distant
voters can be bypassed by the siblings and the other three, so one mechanism gives 80 ms for a voter and 185 ms for a site. Evictions are unchanged.
A false suspicion costs a few packets, and a lapse of the suspect's lease until one round trip after it resumes.

## Decisions

- **A bypass names the committed timestamp, not the received one.** That adds half a round trip to commits until the eviction. A floor that is
  not committed would keep a falsely suspected voter from reading for a whole election.
- **A grant whose floor is not covered only does not count yet.** So no read path changed: the lease is simply not extended, and reads wait as for a gate.
- **Bypasses are sent only for suspects.** Standing ones would save no time, because the suspicion precedes the end of the grant, and would put a floor on every change of grantor.
- **A suspicion is an unanswered request,** not a missing packet. Rounds stop everywhere when one leader pauses, so silence alone says nothing.
- **Another site's root succeeds a leader.** The study proposed a sibling. But a root passes its batch to its children only when the round
  is complete, so the other roots have longer logs, and a sibling would lose. The stream returns by the ordinary handover.
- **No pre-vote.** Two independent suspicions replace it, which saves a round trip of the 200 ms.
- **Slack.** Late answers, queueing on the control connection and late timers raise a slack, by at most a doubling in 30 ms, with a half-life of 2 s.
  It lengthens every timeout and lease. From 80 ms, or while the cluster is starved, a voter renews only with its heartbeats. So delay removes packets.
- **With a site down the leases are 400 ms again.** No further site can be lost, and every grantor is needed, so short ones would only put reads at risk.
- **A voter that suspects all others, its siblings too, refuses at once.** Its clients waited 590 ms for that before. A whole site does not, because
  with one site down a brief cut between the other two would then fail every request.
- **Dropped large packets.** A leader without a commit for 90 ms sends a small and a large probe on one connection. If a quorum answers only the small
  one within a further 90 ms, it orders another site's voter to campaign. A queue delays both probes alike. The 3 s rule remains for the other cases.

## What failed

- **Slack from silence alone.** On saturated links packets come late but never stop. Leases lapsed for 12 to 17% of the time, and
  `TestValuesLeaveTheLogOnlyUnderLoad` committed 28 writes of 600. Each control packet's own queueing delay now counts too.
- **A subscription to another site's root when the parent falls silent.** It saved up to 45 ms for a leader of site 1, and nothing for the slowest site.
  Near the bandwidth limit it doubled the bytes of the new leader, and its gated members lacked a lease for 6 to 10% of the failover instead of 2 to 5%. It was removed.
- **A replaced voter that stayed a member** counted itself among its grantors, and never read again: 2 of the first 300 seeds. Only voters
  now choose grantors, and one whose lease has lapsed asks all of them. `TestReplacedVoterKeepsItsShortLease` has the case.

## Measurements

Simulated, in ms, over three seeds of each site and of a crash, a pause and a cut. The first two rows are the slowest commit, and the others the stall.

| Fault | Before | After |
| --- | --- | --- |
| A voter that leads nothing | 520-830 on real processes | 113-131 |
| A stream's leader | The same | 146-188, and up to 218 if its entries in flight are lost |
| A site | 420-571 | 153-205 |
| A leader's large packets are dropped | Over 3,000 | 293-354 |
| A leader's disk hangs | Not measured | 59-122. Five other voters commit, so it never waited for the 3 s handover |
| A voter while site 1 is down | Not measured | 321-408 |
| A voter or a site at the first write after an idle time | Not measured | 348-377 |

Six runs of ten minutes under the Pareto pauses of failover.md (`-run IndependentPauses -v -seeds 11-16`) had 3 evictions and 3.5 s without a lease,
where that file has 4 and 4.7 s. The runs without an eviction had 85 to 180 ms without a lease, which is the cost of the short ones.
With every process running a tenth of the time, in pauses of up to 900 ms, commit p50 was 1.6 to 2.0 s in eight seeds, against 1.7 to 1.9 s before.
`TestStarvedClusterKeepsServing` has that pattern on real processes. On five vCPUs it failed one of two runs before the change and three of three after it, each with 7 or 8 of its 10 writes.

Each of these was removed in turn, and failed a test of its hazard: the floor of a grant, the wait for a grant's end, and the common voters of two epochs.

**Commit p50 with site 1 down** is 35.8 ms in the simulator at a batch interval of 4 ms, and 37.7 ms at the 8 ms of a busy cluster. So the interval
explains 2 ms of the 45 to 48 that real processes take, and the protocol's floor is below 42.
At 22,000 operations/s through the mount it was 41.4 ms, and 37.8 ms at 4 ms for 3% more CPU, in one run each. The default stayed.

Real processes on 32 vCPUs, `workloads/booking-faults.yaml`, at 50,000 operations/s through the client and 22,000 through the mount. Each
range has one run of each. The first build lacks the early refusal and the slack from queueing.

| Fault | Stall, first build | Slowest commit | Stall, final | Slowest commit |
| --- | --- | --- | --- | --- |
| A voter is paused or killed | 74-103 | 257-285 | 85-97 | 235-316 |
| A voter is cut off from the other nodes | 103-104 | 573-592 | 93-106 | 237-241 |
| A site | 149-220 | 241-294 | 155-234 | 265-328 |

**The slowest commit misses 200 ms.** The stall is half of that. By reasoning, the rest is the commits that a client sent to the silent
node: it tries another after about 150 ms, and the commit then takes 50 to 100 ms. A shorter hedge, or a node that tells its clients whom it suspects, was not tried.

**Seeds.** About 1,550 ran on 4d30825: 300 biased ones from 1,031,000,000, and parts of 31,000,000 to 31,000,899 and 32,000,000 to 32,000,599.
None broke a safety check. Seed 32000169 failed a liveness check, and is open: with a site down and a hung disk, that node's partitions were not copied within 4 s, and the log filled.
The hung node may have counted as starved, which delays copies by 10 s. That was not confirmed.
It was the cause ([returning-site.md](returning-site.md)). [silent-voter.md](silent-voter.md) continues with the slowest commit.
