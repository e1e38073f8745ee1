# `put NAME/x` created a directory beside the file `NAME`

- **Found by:** the operations tester (a model). Script: `put_creates_directory_beside_file`.
- **Symptom:** The command exited 0, and a mount could not open the path. `cp` refused the same key.
- **Cause:** `put` checked its key, but not the directories that it creates.
- **Fix:** It uses the check of `cp`.
- **Test:** `TestPutCreatesNoDirectoryBesideAFile`.
- **Cost:** One more read for a new key, and two for each new directory.
