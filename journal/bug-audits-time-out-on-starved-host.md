# Two fault tests ran out of time in their audits

**Found by** `TestRandomFaults` and `TestDedicatedVotersRelayThroughFaults`, in one full run of the tests. Their final audits overlapped, and both reached their limit after 96% and 98% of their keys.
Neither history had a violation. The tests are unchanged.

- **Probable cause.** The host withheld CPU time. The package took 805 s, an idle member was revoked twice during the audit, and the machine had counted 12,400 s of steal time by then. It was not sampled during the run.
- **A slower product was ruled out** as far as three alternating runs can. The table has the audit's milliseconds for each key; the failed run had 5.4 in both tests.

| Steal time | Commit | `TestRandomFaults` | `TestDedicatedVotersRelayThroughFaults` |
| --- | --- | --- | --- |
| 2 to 21% | 4e35014 | 3.2 | 2.3 |
| 2 to 21% | 7b03bd1 | 2.9 | 2.1 |
| 0 to 21% | 4e35014 | 1.9 | 1.3 |
| 0% | 7b03bd1 | 1.6 | 1.4 |
| Beside other tests | 4e35014 | 2.0 | 1.6 |
| Beside other tests | 7b03bd1 | 1.4 | 2.3 |

The limit is at least 4 ms for each key, so a host that is about three times slower than an idle one can fail these tests.
