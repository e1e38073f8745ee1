# Copying an alias overwrote an ordinary directory

- Found by: the mount tester (a model). Script: `alias_overwrites_ordinary_directory`.
- Symptom: `cp -r` of `%key=a%2F` replaced files in the directory `a` of the target.
- Cause: every directory had an alias, because `rm -r` may remove the file that hides one first.
- Fix: the alias exists while that file does, and for 10 minutes after its last use on a mount that has shown it.
- Test: `TestCopyOfAliasLeavesOrdinaryDirectoryUnchanged`.
