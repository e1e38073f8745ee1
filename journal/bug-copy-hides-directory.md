# `cp FILE ts://DIR` hid the directory from mounts

- **Found by** the operations tester (a model). Script: `cp_onto_directory_name_hides_directory`.
- **Symptom.** The command exited 0, and paths under the directory gave `ENOTDIR`. `put DIR` did the same.
- **Cause.** Both looked only at the key's last character, and created the file `DIR` beside `DIR/`.
- **Fix.** They refuse to create a key whose name the other kind has. `cp` also checks the directories that it creates. A pair that
  the destination or the source has already passes.
- **Test.** `TestCopyCreatesNoFileAndDirectoryOfOneName`.
- **Cost.** One or two reads for each key.
- **Limits.** The check was a read, and is now [also a condition](bug-put-hides-concurrent-directory.md). `put FILE/x` stays allowed,
  as in S3 and the Go client: it hides nothing that existed.
