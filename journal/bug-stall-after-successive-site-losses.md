# Writes stalled for seconds if a site was lost while another restarted

- **Found by** the history tester (a model): stalls of 2 to 4 s when a second site failed within 600 ms of the first one's return.
- **Cause.** A restarted voter may have lost entries. Until it has caught up, it votes only after 1 s if six voters answer, or 3 s if five do (H20, H21).

The longest stall in the simulator before the fix, over four seeds and four delays from 0 to 600 ms:

| The first site was | The second site is lost | With a node of the third |
| --- | --- | --- |
| Paused or cut off | 0.57 s | 0.69 s |
| Killed, and restarted up to 300 ms before | 1.52 s | 3.86 s |
| Killed, and restarted 600 ms before | 0.46 s | 0.61 s |

## Options

The wait is the time in which a voter with acknowledged entries can still answer.

| Option | Verdict |
| --- | --- |
| A shorter grace period for all | Rejected. It weakens every restart, including that of a whole cluster from mixed disks |
| Trust a voter whose count of writes is what its peers remember | Rejected. They remember it as of their last packet, and a cut-off peer remembers nothing useful |
| Compare the restart with the timestamp of a survivor's last entry | Rejected. It proves nothing if both sites change at the same instant, and log time is only within 100 ms |
| **Skip the wait for a log that covers a leader's from the voter's absence** | Chosen |

A leader that hears a quorum, and reports a voter as silent for 500 ms, has every entry that the voter's acknowledgements have committed. Each
process that hears neither records the end of that leader's log, and tells the voter's next process within 1 s. That process then
supports a log that is not behind that position 250 ms after its start if six voters answer. That is the time for every reachable voter to answer.
The record is dropped if the silent process is heard again. To lose an entry, a voter must return unheard by the survivors,
acknowledge it, be rolled back and restart, all within 1 s, while the other holders of the entry are unreachable.

The first version took any reported silence, and five voters. `TestH20RestartedVoterWithholdsGrants` then had two leaders in one term:
a leader that had just been cut off reported four silences before the fifth, and so seemed to have a quorum. With only five voters, as
when a node of the third site is down too, the wait stays 3 s.

## Result

The stall is 434 to 576 ms in the simulator, over four seeds and delays of 0, 150 and 300 ms. The longest have no delay: the restarted
voters wait 250 ms, and cannot report that the lost site's leases have ended before their own unknown grants have, after 404 ms.

**Tests.** `TestSiteLossDuringRestartOfOtherSiteStallsWritesBriefly`, and `TestH21AbsenceOfProcessThatReturnedEndsNoGracePeriod`,
which fails if the record is kept.
