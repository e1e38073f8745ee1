# A touch drops the Content-Encoding of an object from 2ecec51 (open)

- **Found by** the operations tester (a model). Script: `upgrade_drops_content_encoding_of_touched_object`.
- **Cause.** The old content record has no mark that a write removes, so a changed mtime is the only evidence of new content.
- **Not fixed.** After a touch and after an in-place write the metadata can be equal. Keeping the header would label rewritten plain text as gzip.
  Comparing the ETag needs the whole object at each HEAD, and fails for multipart uploads. No fix was built.
- **Test.** `TestEncodingOfFormat1OutlastsTouch` is expected to fail.
