# A restore gave missing directories to the owner of the first file

- **Found by** a model acting as tester. After `restore --key`, two directories of root belonged to uid 1000, who could then replace the files of root in them.
- **Cause.** A backup recorded no ancestor without a mode, so the Put of the first entry created those, and a Put gives missing parents its own owner. `cp` into a missing directory did the same.
- **Fix.** Restore and `cp` create every missing directory above the destination first (`Client.CreateDirectory`), with its recorded owner or none. That call sets the owner in a second mutation, so a parent outside the prefix of the credential gets none either.
- **Cost.** One commit for each restore, and one lookup for each `cp`. A directory that `cp` creates above its destination now has the owner that `put` gives it, not that of the source.
- **Test.** `TestMissingAncestorsDoNotGetTheOwnerOfAnEntry`, `TestMissingParentsDoNotGetTheOwnerOfTheSource`, `TestRestoreNeverWidensAccess`.
