# A killed rename failed the close of another process's new file

- **Found by** a model acting as tester. `mv` of an open new file was killed while two sites were paused. The writer's close got `EIO`, long after they had returned.
- **Cause.** The rename committed the file under its own context. Its cancellation made the outcome unknown, and that drops the buffer.
- **Fix.** What a rename commits of open files runs in the background, and a signal ends only the wait. The kernel then frees the directory's lock, so an unlink waits for that commit.
- **Cost.** One goroutine for each changed file of a rename. A killed rename may leave the new file committed under its old name.
- **Tests.** `TestKilledRenameDoesNotFailCloseOfNewFile`, `TestUnlinkAfterKilledRenameOfNewFileLeavesNoFile`.
