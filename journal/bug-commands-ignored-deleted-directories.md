# ls and rm ignored the rules for deleted directories

- **Found by** a model acting as tester. `ls -r` listed a deleted directory that had keys, and it stayed after `rm` of the last one.
- **Cause.** The commands called the raw listing and commit.
- **Fix.** They use the calls that the Go client uses.
- **Cost.** One lookup of the parent for each `rm`.
- **Test.** `TestDeletedDirectoryIsHiddenAndEndsWithItsLastKey`.
