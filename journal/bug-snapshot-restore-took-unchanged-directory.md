# A snapshot restore gave an unchanged directory to root

- **Found by** a model acting as tester. After `chmod 755` of a 0750 `home/`, `snapshot restore --prefix home/alice/` locked alice out, though nothing in her directory had changed. `--key` gave an unchanged object a new version and ETag.
- **Cause.** The protection of a widened ancestor was applied to the selection even if the restore exposed nothing.
- **Fix.** An unchanged selection gets that protection only before the first object that is restored in it. Deletions need none.
- **Still open.** If an object is restored, the directory goes to root. Keeping its current owner would admit one whom the ancestor kept out; see [the owner outside the group](bug-restore-admitted-owner-outside-group.md).
- **Cost.** None.
- **Test.** `TestSelectionIsRestrictedOnlyIfAnObjectIsRestored`.
