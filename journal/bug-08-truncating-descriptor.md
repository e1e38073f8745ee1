# Closing an O_TRUNC descriptor overwrote another file

- **Found by** the histories tester (a model). Scripts: `truncating_descriptor_overwrites_new_file`.
- **Symptom.** The close replaced the newer file of that name, or revived a deleted one.
- **Cause.** The replacement was committed by name.
- **Fix.** It is conditioned on the FileID and follows renames (mount-identity.md).
- **Tests.** The script, and `identity_test.go`.
- **Cost and limits.** None beyond that change.
