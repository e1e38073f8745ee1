# ftruncate and futimens with O_SYNC were not committed

- **Found by** a model acting as tester. Both returned 0, and other sites saw the former content and time until the close.
- **Cause.** Only writes tested the descriptor's flags.
- **Fix.** `updateThrough` commits if one of the caller's descriptors has `O_DSYNC`.
- **Cost.** One commit for each such call.
- **Test.** `TestChangesThroughSynchronousDescriptorCommitAtOnce`.
