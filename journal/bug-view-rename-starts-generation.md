# A rename in a view failed the file's open descriptors

- **Found by** the mount tester (a model). Script: `rename_in_view_breaks_descriptors`.
- **Symptom.** After `tierstore batch -- mv`, a paused reader and an idle rewrite got `ESTALE`.
- **Cause.** The view committed the target as new content.
- **Fix.** It keeps the generation, unless the view has also written the file or set its mtime.
- **Test.** `TestRenameInViewKeepsGenerationOfUnchangedContent`.
- **Cost.** None.
