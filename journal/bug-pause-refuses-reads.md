# A pause of all nodes made the router refuse reads

- **Found by** `TestReadsOfAllPartitions`, once in CI under the race detector.
- **Symptom.** A listing failed with "node cannot reach a metadata replica that has a roster lease", with no fault.
- **Cause in the product.** A pause above 600 ms ends every lease, and the tolerance for starvation needs two heartbeats to follow. Until then the router
  refused at once, and a client that every node refuses fails the call.
- **Cause of the pause.** The race detector remaps the shadow memory of each large allocation. The page faults stalled the test's nine nodes, which
  share a process, for up to 480 ms even in runs that passed.
- **Fix.** A read waits, within its 3 s, while the local replica hears a quorum. The replica that answers checks its lease as before. A node that had its
  lease before its own pause also accepts new requests for ten heartbeats. `scripts/test.sh` sets `clear_shadow_mmap_threshold`. The test is unchanged.
- **Test.** `TestReadsContinueAfterPauseOfAllNodes` failed 5 of 5 times without the fix.
- **Cost.** In a site that is cut off, a read in progress fails up to one heartbeat later. A node that wakes there refuses
  only once it has missed its peers, and a transaction from that time can get an unknown outcome. The replica's messages and decisions are unchanged.

The router's listing and scan tests with `-race`, one run each on ten shared CPUs:

| Threshold | Wall time | Kernel time | Result |
| --- | --- | --- | --- |
| Default | 72 s | 135 s | A scan's barrier timed out |
| 1 GiB | 26 s | 13 s | Passed |

**Wrong guess.** Too few CPUs: the failed subtest passed on three.

**Search for others.** All packages but the fault tests and the simulator ran beside a real-time thread that took their CPUs for 0.7 s of every 4.1 s. Besides the
router's tests, six failed on the refusal that follows such a pause, which showed that fixing only reads in progress was not enough. All six passed with the whole fix.
In that run `TestAccess` got 503 from `/readyz`, which is right during a pause.

**A second pause** does not restart the ten heartbeats, which a reader (a model) suspected to be a bug. It is none: the count is of heartbeats and not of time, so a further pause
uses one of them, and `TestSecondPauseDoesNotEndResumption` passes without a change. A restart would let an evicted node that is always late accept requests for ever.
