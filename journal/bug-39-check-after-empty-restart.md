# Bug 39: the check passed just after a start on an empty disk

**Found by** a tester (a model), with `status_passes_after_empty_restart`.

**Fix** (40dafe5). Evidence from an earlier incarnation or map is a risk.

**Test.** `TestAssessmentNeedsCurrentEvidence`. It was not run without the fix.
