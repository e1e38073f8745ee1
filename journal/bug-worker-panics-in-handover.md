# A mount's worker panics at the end of a handover

**Found by** CI, in one run of `TestEachObservationOfViewIsCondition`, which hands a mount over 26 times. A view that had no conflict failed with `ECANCELED`.
The log had `the previous worker failed after its handover error="exit status 2"`, but the report had lost the line of the panic.

**Cause.** `Server.Release` subtracted the deferred requests from a `sync.WaitGroup` with one `Add`. Without deferred requests that is `Add(0)`. If the last
reader ended in the same few nanoseconds, both calls saw a count of zero and a waiter, and one panicked with `WaitGroup misuse`. The successor then got no last message and
exited, and the next worker started as after a crash: views failed and uncommitted writes were dropped, with errors. df01aae has the same line.

**Fix.** One `Done` for each deferred request. No other `Add` in the project can have a delta of zero.

**Test.** `TestReleaseOfIdleServerDoesNotPanic` starts `Release` as the last reader ends, for 5 s. Without the fix it panicked in 5 of 5 runs, after 0.2 to 5 s.
That CI's panic was this one is inferred from its exit status, its time and the length of its report.

**Wrong guesses.** The conditions of views, a change of `statx`, and a handover that had timed out. The test runner now repeats the first line of each crash report in its last lines.
