# A local reader mixed two rewrites after ftruncate

- **Found by** a model acting as tester. A process read 10 bytes of another's open rewrite, which had begun with `ftruncate(0)`. Its next read returned bytes of a later rewrite by another site.
- **Cause.** Such a rewrite lies in the buffer that the mount's descriptors share. A read from it has no version, so it started no pass.
- **Fix.** The pass remembers the buffer and its truncation, and then the content that its commit made. A read that continues in any other content gets `ESTALE`.
- **Cost.** None measured.
- **Test.** `TestPassOnLocalRewriteContinuesInNoOtherContent`.
- **Remains.** Other processes on the mount still read the unfinished rewrite, as on a local disk. Hiding it would give the other backends of PostgreSQL the old pages of a table
  that one has truncated through a descriptor that stays open, and no request tells the two uses apart. A handover or crash of the worker forgets the position of such a pass.
