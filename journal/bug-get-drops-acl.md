# `get` removed the ACL of its target

- **Found by:** the connector tester (a model).
- **Symptom:** After `get KEY FILE`, the whole group could read FILE, and its extended attributes and set-group-ID bit were
  gone. A name of 245 bytes failed.
- **Cause:** The fix of [bug 74](bug-74-failed-get-destroys-file.md) renames a new inode over FILE, with only the owner and the
  permission bits.
- **Fix:** FILE is overwritten from the complete temporary file if their extended attributes differ, if it has a special mode
  bit, or if its name is long.
- **Tests:** `TestOutputFileKeepsItsAttributes`.
- **Scripts:** `get_drops_acl`.
- **Cost:** A second local copy in those cases, during which a local write error can damage FILE.
