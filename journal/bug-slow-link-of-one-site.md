# One site's slow link stopped the other two

**Found by** a tester (a model): `slow_link_of_one_site_stops_all_sites`.

**Symptom.** One site's outgoing link fell to 10 Mbit/s, below what its writers offered. The healthy sites completed no write for 33 to 43 s of 45,
and no read for 22 to 36 s. A full cut cost 1.3 s.

**Cause.** Every commit waits for every stream. The slow site kept its stream, because any progress or one answered probe counted as health (bug 48).
Once the stream was 4 s behind, reads failed too (bug 34).

**Fix.** A leader steps down if its oldest entry without a quorum stays over 1 s old for another second after some progress, while a stream that another site leads
is current. Its site then leads nothing for 10 s, doubling up to 5 min. The site's own writes are forwarded, and wait alone.

**Tests.** `TestSiteWithSlowLinkGivesUpItsStream`: 64% of the healthy sites' writes take under a second during the first 20 s, and 2% did before.
`TestLargeEntryOnSlowLinkDeposesNoLeader` checks the slack.

On real processes the longest stalls in the healthy sites were then 2.3 s for writes and 0.2 s for reads, in one run.

**Cost.** Each new attempt to lead stalls writes for about 3 s while the link is still too slow. The deposed node is not ready during its probation.

**What remains.** Before the step-down, healthy members whose copy of that stream lags can be evicted for a second or so.

**Rejected by reasoning.** Ending the probation by a probe alone: the link passes one as soon as it has drained.
