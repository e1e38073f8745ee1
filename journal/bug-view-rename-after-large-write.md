# A view could not rename a file after a large write

- **Found by** the mount tester (a model). Script: `rename_of_large_written_file_in_view_fails`.
- **Symptom.** `EXDEV`.
- **Cause.** A rename builds a new write buffer, which cannot take over an upload.
- **Fix.** A rewrite needs none of the old content, so it keeps its buffer. After 1 MiB of in-place writes the result is still `EXDEV`, and `mv` copies.
- **Test.** `TestViewRenamesFileAfterLargeRewrite`.
- **Cost.** None.
