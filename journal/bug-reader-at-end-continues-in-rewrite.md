# A reader at the end continued in a rewrite

- **Found by** a model acting as tester. After a rewrite and then a `chmod`, `touch` or rename, a reader at the old end got the rest of the new content.
- **Cause.** Any version after the rewrite counted as the growth of a truncated log.
- **Fix.** The record's history says whether the content has changed since the rewrite.
- **Cost.** None.
- **Test.** `TestReaderAtEndDoesNotContinueInRewriteAfterChangeOfAttributes`.
