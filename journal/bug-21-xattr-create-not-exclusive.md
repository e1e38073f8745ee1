# XATTR_CREATE succeeded in every site

- **Found by** the mount tester (a model): `xattr_create_on_open_file_not_exclusive`.
- **Cause.** On an open file the change went through the write buffer, whose commit is conditioned only on the FileID. `XATTR_REPLACE` and `removexattr` did too.
- **Fix.** The write buffer commits first. The change then commits by itself on the version that was checked, and repeats after a conflict.
- **Test.** `TestConditionalAttributeChangeOfOpenFileHasOneWinner`.
- **Cost.** A second commit on a file with buffered writes, and `EBUSY` if other writers win for 3/4 of the timeout.
