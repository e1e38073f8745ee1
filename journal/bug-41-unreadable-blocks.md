# Bug 41: unreadable block files were not repaired

**Found by** a tester (a model), with `unreadable_blocks_never_repaired`.

**Fix** (40dafe5). Any read error that is not transient is damage. A file that cannot be replaced is rewritten under another name.

**Test.** `TestCopyWithADamagedInodeIsReplaced`. It was not run without the fix.
