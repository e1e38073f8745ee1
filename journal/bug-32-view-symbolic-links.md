# Bug 32: symbolic links led out of a view

**Found by** the mount tester (a model), with the script `absolute_symlink_leaves_view`. A write through an absolute link
survived the abort.

**Cause.** The kernel resolves a target by itself, from the root of the caller.

**Fix.** When the kernel follows a link in a view, an absolute target in the caller's mount of this volume becomes a relative
one. Any other absolute target, and a relative one above the root, gives `EXDEV`. `readlink` returns the stored text, so a
program that resolves an absolute target by itself still leaves the view. The test for `..` was lexical at first, and missed a target
such as `link/..` whose `link` leads to the root. The mount now follows such a target in the view, up to its last `..`.

**Test.** `TestSymbolicLinksStayInView`, `TestParentOfSymbolicLinkStaysInView`.

**Cost.** A view cannot follow a link to a file outside the volume.
