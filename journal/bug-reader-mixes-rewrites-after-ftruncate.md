# A local reader mixed two rewrites after ftruncate

- **Found by** a model acting as tester. A process read 10 bytes of another's open rewrite, which had begun with `ftruncate(0)`. Its next read returned bytes of a later rewrite by another site.
- **Cause.** Such a rewrite lies in the buffer that the mount's descriptors share. A read from it has no version, so it started no pass.
- **Fix.** The pass remembers the buffer and its truncation, and then the content that its commit made. A read that continues in any other content gets `ESTALE`.
- **Cost.** None measured.
- **Test.** `TestPassOnLocalRewriteContinuesInNoOtherContent`.
- **Remains.** Other processes on the mount still read the unfinished rewrite, as on a local disk. Hiding it would give the other backends of PostgreSQL the old pages of a table
  that one has truncated through a descriptor that stays open, and no request tells the two uses apart. A handover or crash of the worker forgets the position of such a pass.

## An attempt to hide it

A database opens its files for writing too, so a read-only descriptor of an unrelated process was given the committed content. `cat` and `cp` were then right. But `ftruncate` has already set the size of the inode that
the reader shares, and `stat` must show that size to a database. With 6 bytes written over 21, `tar`, a read of the size from `fstat` and one after `SEEK_END` returned the first 6 bytes of the old content.
A mapping and `sendfile` still showed the new one. A prefix of the old content is worse than what a local disk shows, so the change was dropped.

| Other option | Why not, by reasoning |
| --- | --- |
| Refuse such reads | A daemon empties its PID file in this way and keeps it open, so `cat` of it would fail for 10 s |
| Turn the call into an `O_TRUNC` if its descriptor is write-only and the file's only one | It would be safe, but leaves out the usual case, mode "r+" |
