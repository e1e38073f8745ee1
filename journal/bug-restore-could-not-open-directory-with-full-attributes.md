# `restore --overwrite` always failed on a directory with 64 KiB of attributes

- **Found by** a model acting as tester. If the mode of that directory had changed since the backup, every run failed with `extended attributes have 65556 bytes`, and left it closed and without its attributes.
- **Cause.** One mutation removed the placeholder attribute and set the saved ones, and the name in a removal counts toward the size limit of a mutation.
- **Fix.** The removal is a mutation of its own in the same transaction.
- **Cost.** One more mutation for each directory whose access changes.
- **Test.** `TestOverwriteOpensDirectoryWithLargestAttributes`.
