# `backup LINK` replaced the symbolic link

- **Found by** the operations tester (a model). Script: `backup_replaces_symbolic_link`.
- **Symptom.** It exited 0, and the link's target kept the previous backup.
- **Cause.** The check of the path followed links, and the rename did not.
- **Fix.** It replaces the target. A dangling link and a link to a descriptor, such as `/dev/stdout`, are refused.
- **Test.** `TestBackupFollowsSymbolicLink`.
