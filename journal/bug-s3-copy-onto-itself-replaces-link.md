# An S3 copy of a symbolic link onto itself made it a regular file

- **Found by** a model acting as tester. rclone and other tools change metadata by such a copy.
- **Cause.** It was an ordinary `Put`, which keeps nothing of a special file.
- **Fix.** The copy of a special file onto itself stores its type, mode and owner again.
- **Cost.** It gets a new inode number, as before.
- **Test.** `TestCopyOfSymbolicLinkOntoItselfKeepsTheLink`.
