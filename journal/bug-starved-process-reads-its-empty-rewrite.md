# A process that waits for a CPU reads its own empty rewrite

**Found by** a run of the mount's tests at a load average above 200: `TestBusyProcessDoesNotReadItsDelayedReplacement` read `""` after an open of 1.5 s.

**Cause.** An open waits longer for a rewrite by its own process while that process is busy, because it may not have scheduled its writer. Busy meant that its CPU time had grown in an interval of 100 ms.
That time has a unit of 10 ms, so a process that got under a tenth of a CPU often looked idle, in the very overload that the rule is for. This is inferred from the length of the wait.

**Fix.** A process with a runnable thread is not idle. The threads are read only in an interval without CPU time, and the wait still ends after 5 s.

**Test.** `TestRunnableProcessIsNotIdle`.
