# The second of two overlapping rewrites erased acknowledged appends

- **Found by** a model acting as tester. Two mounts had a log open with `O_TRUNC`, and a third appended. The first close kept the records, and the second erased them and returned 0.
- **Cause.** The first commit stored its content and the appends as one put, so the record no longer showed any appends.
- **Fix.** That commit is a put and an append in one transaction. A rewrite that finds such a tail fails with `ESTALE`. It cannot keep the tail, because the record does not say which of those bytes its own truncation has erased.
- **Cost.** None measured. The transaction has one more mutation.
- **Test.** `TestSecondRewriteLeavesAppendsThatFirstHasKept`.
