# Bug 24: extended attributes read in a view were no conditions

**Found by** the mount tester (a model), with the script `view_xattr_read_has_no_condition`. Two views read `user.owner`, and
both sold the seat.

**Cause.** `getxattr` and `listxattr` recorded only the size, and a refused `XATTR_CREATE` nothing.

**Fix.** Each makes the version a condition, for directories too. The view's root, which does not show the attributes of the
volume's root, gives `EOPNOTSUPP`.

**Test.** `TestExtendedAttributesReadInViewAreConditions`.

**Cost.** Such a view conflicts with any change of the file.
