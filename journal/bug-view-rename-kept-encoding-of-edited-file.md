# S3 labelled plain text as gzip after an edit and a rename in a view

- **Found by** a model acting as tester. One transaction of a mount decompressed an object and renamed it, and GET still sent `Content-Encoding: gzip`.
- **Cause.** A view commits a renamed file as one Put with all of its attributes, among them `tierstore.unmodified`, which the executor removes only from the record that a write changes.
- **Fix.** The view drops the mark if its write buffer has changed the content, before or after the rename.
- **Cost.** None.
- **Test.** `TestRenameInViewKeepsUnmodifiedMarkOnlyOfUnchangedContent`.
