# A former holder unlinked the next holder's new file

- **Found by** the mount tester (a model). Script: `former_holder_unlinks_new_file_of_next_holder`.
- **Symptom.** The file's `fsync` returned 0, and the file did not exist.
- **Cause.** The unlink of an uncommitted file needs no commit, and so met no fence.
- **Fix.** It tests for a lost lock. The grant to the next holder has made the loss known.
- **Test.** `TestNextHolderSeesNoChangeOfFormerHolder`.
- **Cost.** None.
