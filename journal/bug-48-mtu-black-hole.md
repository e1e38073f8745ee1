# A link that dropped large packets stopped the other sites' writes

**Found by** the core tester (a model): `mtu_black_hole_on_one_site`.

**Symptom.** One site's outgoing link dropped packets above 1,500 bytes. No site committed until it was repaired.

**Cause.** Heartbeats passed, so the site's leader kept its quorum while none of its entries arrived.

**Fix.** A leader whose entries have reached no quorum for 1 s, by the voters' reports, sends each voter a probe of 16 KiB every second.
After 3 s without progress or a quorum of answers it steps down. Until a quorum answers a probe, the voters of its site campaign
last, although their logs are the longest, and are handed no group.

**Test.** `TestSiteThatDropsLargeMessagesLeadsNoStream`. The simulator's random faults include the black hole.

**Cost.** Writes stall until the step-down and the election. A healthy cluster sends no probes.

**Rejected by reasoning.** A timeout alone would depose a leader that sends one large entry over a slow link, each time that entry
is retried. A timed quarantine would stall writes again whenever it ends.
