# After another process's `mv`, an open new file was empty for other sites

- **Found by** two models acting as testers, in turn. Each case began with `mv` of a new file that another process had written and not closed, and passed before 7a8bc24a.

| Then | Result |
| --- | --- |
| Another site renames it over a file | That file is replaced by an empty one until the close |
| Another site sets the mtime | The close reverts it |
| Another site moves it, and the writer's mount syncs that directory | The content is not committed |
| Another site writes another range | The close gets `ESTALE` |

- **Cause.** The rename committed an empty version, and only the writer's mount knew that it was unfinished. cead1cfd repaired three similar cases on that mount, one by one. No other site can be repaired so, because the record has no such mark.
- **Fix.** The empty version is undone: the rename commits what has been written, as in 00d2e14. A rename over a file still gets `EBUSY`, and the commit still runs in the background.
- **Cost.** Other sites again read the part that was written before the `mv`, as on a local disk. That is the lesser bug ([bug-other-process-publishes-rewrite.md](bug-other-process-publishes-rewrite.md)).
- **Tests.** `TestRemoteRenameAfterExclusiveRenameCarriesContent`, `TestCloseAfterExclusiveRenameKeepsRemoteChanges`, `TestCreatorAndWriterOfOtherRangeSucceedAfterExclusiveRename`.
