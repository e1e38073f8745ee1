# A starved node relayed although its link worked

- **Found by** a model acting as tester, in [a run of 150 nodes on four vCPUs](limits-overload.md#many-nodes-on-few-processors). No link was cut, and nodes changed to a relay 55 to 125 times. Each change dials all connections to a site again.
- **Cause.** The check counted its timeout in ticks, but each direct attempt also had one of a second in wall time, which a pause of the process ends. And the ticks need only a timer,
  which runs ahead of the goroutines that wait for the network. The check of the detour that follows had ten times the allowance of the direct one.
- **Fix.** A direct attempt has no timeout of its own, and continues during the second check of the detour. A path counts as cut only if that check, which started later and needs more work, overtakes it.
- **Cost.** None for a real cut: the same three steps take the same time.
- **Tests.** `TestDirectAttemptThatPrecedesTheDetourIsNoCut` and `TestDirectAttemptsEndOnlyWithTheirCheck`.
- **Result.** No node relayed in three runs of [300 nodes on eight vCPUs](limits-overload.md#300-nodes).
