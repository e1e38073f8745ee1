# Bug 31: a view reported an applied commit as failed

**Found by** the mount tester (a model), with the script `view_reports_failed_for_applied_commit`. `.ctl` read `failed:` and
`abort` succeeded, although the booking existed.

**Cause.** An unknown outcome was treated as any other failure.

**Fix.** `.ctl` reads `unknown: CAUSE`, also after a crash during the commit, and `abort` gives `EIO`.

**Test.** `TestViewReportsUnknownOutcome`.

**Cost.** Readers of `.ctl` have a fourth state.
