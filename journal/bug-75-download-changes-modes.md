# cp -r out of the store changed modes

- **Found by:** the client tester (a model).
- **Symptom:** 0664 became 0644, 2770 became 0750, and 0555 became 0755.
- **Cause:** Modes were only passed to `open` and `mkdir`, which apply the umask.
- **Fix:** Files get `fchmod`, and directories `chmod` after their entries. As with `cp -p`, a file with another owner loses its
  set-ID bits. A DESTINATION that already exists keeps its mode.
- **Tests:** `TestDownloadKeepsModes`.
- **Scripts:** `cp_recursive_changes_modes`.
