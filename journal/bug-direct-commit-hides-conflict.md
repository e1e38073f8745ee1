# A direct commit hid its conflict

- Found by: the mount tester (a model). Script: `direct_commit_hides_conflict`.
- Symptom: a transaction that had chosen a path by an outdated read got `ENOENT`, which `Update` does not retry.
- Cause: paths were resolved before the conditions were evaluated.
- Fix: after such a refusal the mount commits the conditions alone, and a conflict takes precedence.
- Test: `TestDirectCommitReportsConflictBeforeAbsentFile`.
- Cost: one more request for a refused commit.
