# Writes stall for seconds if a site is lost while another restarts (open)

- **Found by** the history tester (a model): stalls of 2 to 4 s when a second site failed within 600 ms of the first one's return.
- **Cause.** A restarted voter may have lost entries. Until it has caught up, it votes only after 1 s if six voters answer, or 3 s if five do (H20, H21).

The longest stall in the simulator, over four seeds and four delays from 0 to 600 ms:

| The first site was | The second site is lost | With a node of the third |
| --- | --- | --- |
| Paused or cut off | 0.57 s | 0.69 s |
| Killed, and restarted up to 300 ms before | 1.52 s | 3.86 s |
| Killed, and restarted 600 ms before | 0.46 s | 0.61 s |

**Not changed.** The wait is the time in which a voter with acknowledged entries can still answer. A shorter one trades that for availability, in a state in which two sites have failed at once.

**Test.** `TestSiteLossDuringRestartOfOtherSiteStallsWritesBriefly` is expected to fail. It kills a site as another restarts, and writes stall for 1.4 to 1.7 s over 20 seeds.
