# After a second crash, a descriptor read and wrote another file

- **Found by** a tester (a model), in a soak of SQLite with crashes of the serving process: one process committed three transactions into another's database.
- **Symptom.** A descriptor that was opened between two crashes returned the bytes of a file that was opened after the second. Its `write` and `fsync` succeeded there.
- **Cause.** A worker began its IDs at the larger of a random number and the largest restored node ID plus 2^48. If a worker left no newer node, its successor could compute the same start, and issued the ID of a restored descriptor again.
- **Fix.** The journal's header has the worker's counter, and a successor starts above it and above every restored node and descriptor. The gap has a random part, for a journal that is empty or of an older release. The header uses a field that was zero, so the format is unchanged.
- **The same mistake elsewhere.** Node IDs and the IDs of handles without a record come from the same counter.
- **Limit.** The counter rises with each crash, and reaches the range of derived IDs after no fewer than 26,000 crashes of one mount.
- **Tests.** `TestDescriptorKeepsItsFileAcrossRepeatedCrashes`, `TestIDsOfEachWorkerExceedThoseOfItsPredecessor`, `TestWorkersWithoutJournalRepeatNoID`.
