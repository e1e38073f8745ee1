# Bug 44: the check passed during a change of voters

**Found by** a tester (a model), with `status_check_passes_during_voter_change`.

**Fix** (40dafe5). An unfinished change of voters is a risk.

**Test.** `TestAssessmentNeedsCurrentEvidence`. It was not run without the fix.
