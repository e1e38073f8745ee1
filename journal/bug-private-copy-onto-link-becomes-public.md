# A private copy onto a symbolic link became readable by all

- **Found by** a model that read the code. It showed with S3's `CopyObject` and the Go client's `Copy`.
- **Cause.** Both left the mode to the existing destination. A link, FIFO or device passes none on, so the copy inherited the mode of its directory.
- **Fix.** Both treat such a destination as absent, by the executor's own predicate, `PassesOnAccess`.
- **Test.** `TestPrivateCopyOntoSymbolicLinkStaysPrivate`.
