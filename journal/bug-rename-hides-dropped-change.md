# The `sync` of a renamed tree hides a dropped change

**Found by** a model acting as tester. After a crash of the worker under write-behind, `mv build.tmp build && sync build` succeeded, although a file below it had been dropped.

**Cause.** The directories above a dropped change are recorded by the hash of their key.

**Fix.** When the mount moves an affected file or directory, the directories at and above its new key become affected too.

**Second fix.** That missed a rename by another mount, except of the nearest directory, which was recorded by its identity too. Now all directories above a change are.
The queue takes their identities from its overlay or the cache, and reads those that neither has.

**Remains.** If another mount moves the tree into a directory that was not above the change, the `sync` of that directory succeeds. The records of a drop have no keys from which to follow the move.

**Tests.** `TestSyncOfRenamedTreeReportsItsDroppedChange`, `TestSyncOfTreeThatOtherMountHasRenamedReportsItsDroppedChange`, and the expected failure `TestSyncOfNewParentReportsDroppedChangeOfMovedTree`.
