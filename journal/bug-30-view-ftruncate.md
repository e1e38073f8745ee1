# Bug 30: `ftruncate` in a view reached another file

**Found by** the mount tester (a model), with the script `view_ftruncate_hits_other_file`. After a rename it truncated the
new file of the old name.

**Cause.** The descriptor used the key of its `open`.

**Fix.** In 2a500f0, `viewFile.object` follows renames and unlinks, and `viewFile.update` uses it.

**Test.** `TestDescriptorsFollowChangesOfNamesInView`.

**Cost.** None known.
