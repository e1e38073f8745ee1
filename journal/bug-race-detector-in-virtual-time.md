# The race detector crashed in virtual time

**Found by** CI: `internal/clientcore` with `-race` ended with a register dump in `TestSimulatedSiteLossFailsNoCall/killed`, inside `__tsan::SlotLock`.

**Cause.** In Go 1.26 (`runtime/time.go`, `unlockAndRun`), each processor has its own race context for timers, but all timers of a `testing/synctest` bubble share one.
The bubble's root goroutine runs most of them in turn. A timer that is already due, however, runs on the thread that sets it or receives from it, and two such
threads corrupt the context. A killed `loadsim.Server` answers through `time.AfterFunc(0, ...)`. Go's issue 78156 reports a similar crash.

| Option | Result |
| --- | --- |
| `synctest.Test` as it is | Eight goroutines that set due timers crashed 20 of 20 runs, with `SIGSEGV` or `ThreadSanitizer: CHECK failed` |
| One processor for each bubble in race builds (chosen) | 0 of 20 runs. A timer's function runs on the system stack, so it keeps the only processor until it returns |
| A delay of 1 ns in `loadsim` | Not tried: any `time.After` or `Reset` of the product that is due has the same effect |
| No race runs of these tests | Rejected: they are the densest concurrent use of the retry loops |

The detector compares happens-before relations and needs no overlap in time: two planted races were each reported in 20 of 20 runs on one processor.
`virtualtime.Run` refuses parallel tests, and Go runs no parallel test beside a sequential one, so no test in real time is confined to the processor.
Builds without the detector keep all processors. The linter forbids `synctest.Test`.
