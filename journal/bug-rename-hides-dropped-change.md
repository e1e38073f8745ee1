# The `sync` of a renamed tree hides a dropped change

**Found by** a model acting as tester. After a crash of the worker under write-behind, `mv build.tmp build && sync build` succeeded, although a file below it had been dropped.

**Cause.** The directories above a dropped change are recorded by the hash of their key.

**Fix.** When the mount moves an affected file or directory, the directories at and above its new key become affected too.

**Remains.** A rename by another mount is not followed, except for the nearest directory, which is recorded by its identity.

**Test.** `TestSyncOfRenamedTreeReportsItsDroppedChange`.
