# The `sync` of a renamed tree hides a dropped change

**Found by** a model acting as tester. After a crash of the worker under write-behind, `mv build.tmp build && sync build` succeeded, although a file below it had been dropped.

**Cause.** The directories above a dropped change are recorded by the hash of their key.

**Fix.** When the mount moves an affected file or directory, the directories at and above its new key become affected too.

**Second fix.** That missed a rename by another mount, except of the nearest directory, which was recorded by its identity too. Now all directories above a change are.
The queue takes their identities from its overlay or the cache, and reads those that neither has.

**Third fix.** If another mount moved the tree into a directory that was not above the change, the `sync` of that directory succeeded. The records of a drop have no keys, but a moved
directory has a move record under its identity. After a loss, the `sync` of an unaffected directory reads that record for each recorded ID and follows it. That costs one read for each 1,024 IDs, and nothing without a loss.

**Remains.** The move of a single file, whose record expires, and a move by a credential with another prefix, whose records are elsewhere (`TestSyncOfNewParentReportsDroppedChangeOfMovedFile`, expected to fail).

**Tests.** `TestSyncOfRenamedTreeReportsItsDroppedChange`, `TestSyncOfTreeThatOtherMountHasRenamedReportsItsDroppedChange`, and `TestSyncOfNewParentReportsDroppedChangeOfMovedTree`.
