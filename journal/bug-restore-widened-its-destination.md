# A restore made its destination 0777

- **Found by** a model acting as tester. `restore --overwrite --to` turned the 0755 directory of a user into a 0777 one of root.
- **Cause.** The inherited mode was filled in before the test whether the backup has a mode.
- **Fix.** The mode in the entry decides whether an existing directory keeps its own. What the saved directory inherited only narrows that (`Attributes.LimitAccess`), also below the top level, where files without a mode had become more accessible. The owner stays if everybody could read the saved directory, but [does not get the restored files](bug-restore-gave-file-to-owner-of-directory.md).
- **Cost.** A kept directory may lose permissions.
- **Test.** `TestInheritedModeOnlyNarrowsTheDestination`, `TestRestoreNeverWidensAccess`.
