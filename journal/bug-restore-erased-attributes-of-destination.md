# A restore without --overwrite erased the attributes of its empty destination

- **Found by** a model acting as tester. `restore --to inbox/` removed `user.ticket` from that directory, and turned it from 0750 of user 1001 into 0700 of root. A full restore erased the attributes of the root in the same way.
- **Cause.** The entry of the directory is a Put, which replaces all extended attributes.
- **Fix.** Without `--overwrite`, that Put keeps the `user.` and `trusted.` attributes that the backup lacks. If both sets exceed 64 KiB, the restore fails and keeps the existing ones. `--overwrite` replaces them, also when it completes an interrupted restore.
- **Not changed.** The destination gets its recorded owner, and 0700 is what both the recorded 0755 of root and the existing 0750 of another group grant. If user 1001 kept the directory, that user could replace the restored files of root, and would own those without a mode. S3 settings of the destination, such as lifecycle rules, are replaced too.
- **Cost.** One lookup for each restore.
- **Test.** `TestEmptyDestinationKeepsItsUserAttributes`.
