# Closing an O_TRUNC descriptor overwrote another file

- **Found by** the histories tester (a model). Script: `truncating_descriptor_overwrites_new_file`.
- **Symptom.** The close replaced the newer file of that name, or revived a deleted one.
- **Cause.** The replacement was committed by name.
- **Fix.** `submitReplacement` locates the file by its FileID, and conditions the commit on that (mount-identity.md).
- **Test.** `TestTruncatingDescriptorFollowsItsFile`, and `TestRewriteLeavesNextOwnerOfItsName` for the three cases of the script.
- **Cost.** None beyond that change.
