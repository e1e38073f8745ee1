# A touch drops the Content-Encoding of an object from 2ecec51

- **Found by** the operations tester (a model). Script: `upgrade_drops_content_encoding_of_touched_object`.
- **Cause.** The old content record has no mark that a write removes, so a changed mtime is the only evidence of new content.
- **Not fixed.** After a touch and after an in-place write the metadata can be equal. Keeping the header would label rewritten plain text as gzip.
  Comparing the ETag needs the whole object at each HEAD, and fails for multipart uploads. No fix was built.
- **Test.** `TestEncodingOfFormat1OutlastsTouch` is expected to fail.

## Fixed later: the bytes decide

- **Fix.** For a record of format 1 with an encoding and another mtime, the endpoint looks at the bytes. The header stays if they start with
  the signature of gzip or zstd, or else if they still have the record's ETag. The guess above was wrong: the record has the parts' sizes, so the ETag
  of a multipart upload can be computed too.
- **Tests.** `TestEncodingOfFormat1FollowsTheBytes`; `TestEncodingOfFormat1OutlastsTouch` is an ordinary test.
- **Cost.** Only for such objects: a read of four bytes for each request, and without a signature one read of the whole object for each version and
  endpoint. That read outlasts its request, so that a client's timeout cannot make a large object unreadable.
- **Not solved.** 2ecec51 gave a copied part an ETag that is no MD5 ([bug 70](bug-70-copied-part-etag.md)). A touched object of such parts in an
  encoding without a signature, such as `br`, still loses the header: nothing that is stored describes its bytes.
  `TestEncodingOfCopiedPartsOfFormat1OutlastsTouch` is expected to fail.
