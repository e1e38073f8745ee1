# A paused non-voter delayed the first write to an idle cluster

**Found by** the core tester (a model): `idle_gate_lease_delays_write`.

**Symptom.** A put took about 380 ms instead of 100 ms, where the architecture promises a delay of about 30 ms.

**Cause.** After a second without writes a gate's lease lasted 500 ms, so that heartbeats sufficed to renew it.

**Fix.** The lease has one length. Readiness tolerates a lapse of it for 200 ms, since a short lease lapses more often on a busy host.

**Test.** `TestPausedGatedMemberDelaysIdleWriteByOneShortLease`.

**Cost.** An idle metadata node that does not vote exchanges about 70 packets a second with its gate. On a shared machine that took it from 3% of a core to 6%, and its voters from 3% to 4.5%.

**Rejected by reasoning.** Renewing only while reads arrive saves those packets, but makes the first read wait for the gate and ends the cache leases that depend on it.
