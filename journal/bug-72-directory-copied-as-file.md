# Commands treated a directory as a file

- **Found by:** the client tester (a model).
- **Symptom:** `cp ts://DIR/ DEST` exited 0 and emptied DEST. `put DIR/ FILE` hid the bytes in the marker.
- **Cause:** A directory's marker is an ordinary object.
- **Fix:** `cp`, `get`, `put`, `Client.Copy` and `Client.Rename` refuse to mix directories and files, and `Rename` refuses a
  directory with entries. `cp -r` fails for what it cannot copy: internal keys, special files, and a marker with content.
- **Tests:** `TestDirectoryKeyIsNoFile`, `TestCopyAndRenameKeepDirectoriesAndFilesApart`.
- **Scripts:** `cp_directory_without_recursive`, `put_to_directory_key`.
