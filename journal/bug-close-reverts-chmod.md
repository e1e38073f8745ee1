# The close of a rewrite undid another site's `chmod`

- **Found by:** the mount tester (a model). Script: `close_reverts_later_chmod`.
- **Symptom:** An acknowledged mode 0600 went back to the 0666 that the writer had set earlier.
- **Cause:** A `chmod` by path during a rewrite was committed at once, and again with the content.
- **Fix:** The write buffer omits the attributes that have been committed.
- **Test:** `TestCloseOfRewriteKeepsLaterChmod`.
- **Cost:** None.
