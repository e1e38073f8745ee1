# A directory's mtime did not rise

- Found by: the mount tester (a model). Script: `directory_mtime_does_not_rise`.
- Symptom: it fell at the unlink of a new file that was still open. In a view, `touch -d` of a directory outlasted a later
  create in it.
- Cause: the store never sees such a file, and the view committed the explicit time with the create.
- Fix: the mount keeps the time of that unlink in the directory's inode, until the kernel evicts that. A change of an entry
  in a view updates the explicit time.
- Test: `TestUnlinkOfPendingFileRaisesDirectoryModifyTime`, `TestCreateInViewOverridesDirectoryModifyTime`.
