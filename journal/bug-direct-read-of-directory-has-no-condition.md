# A refused read of a `mountfs` transaction adds no condition (open)

- **Found by** the history tester (a model), by reading. `TestDirectReadOfDirectoryIsCondition` shows it on two mounts, and is expected to fail.
- **Symptom.** A transaction gets `EISDIR` from `ReadFile`, goes on, and commits although the directory has been removed. `ENOTDIR` and `EACCES` are alike, by reading.
- **Cause.** The call format has conditions only on a file's version, bytes or absence.
- **Not fixed.** It needs a new kind of condition in that format, which was not built.
- **Rejected.** Failing every commit after such a read: a program that skips the directories of a listing could never commit.

Superseded by [view-observations.md](view-observations.md).
