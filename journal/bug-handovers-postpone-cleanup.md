# Frequent handovers postponed a mount's periodic work

- Found by: reading the code.
- Symptom: with handovers less than 5 s apart, an open file that another interface had deleted got no hold.
- Cause: each worker began with a full interval.
- Fix: the schedule passes to the successor. Separately, `upgrade-mount` now says so if the supervisor has died; the worker
  keeps serving.
- Test: `TestFrequentHandoversDoNotPostponeHolds`, `TestHandoverNamesDeadSupervisor`.
