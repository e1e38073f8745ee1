# `put` and `cp` hid a directory that was created during the command

- **Found by** a model that read the limits in the journal.
- **Symptom.** `put NAME` read its input while a mount created `NAME/`. The command exited 0, and paths under the directory gave `ENOTDIR`.
- **Cause.** [The check](bug-copy-hides-directory.md) was a read before the commit.
- **Fix.** `CollisionGuard` turns each result of the check into a condition of the commit, also for the parents that it creates. After a conflict it checks again.
- **Cost.** The commit of a new key has a condition on a second key, which may be in another partition.
- **Test.** `TestCommandCreatesNoCollisionWithAConcurrentWrite`.
