# The next holder missed what the previous one wrote just before it locked

**Found by** a model acting as tester, on the real programs.

**How it showed.** A process wrote a record to a descriptor that stayed open, and then named it in an index under a lock. The next holder found the entry, and for up to 10 s no record.

**Cause.** A write got a fence only while the mount held a lock, and a release skipped the changes from before its grant.

**Fix.** Every write records its process. A release commits the holder's new files from before the lock. Its earlier in-place writes and appends are committed before another
mount can take the lock, which costs nothing under a delegation. An open rewrite of an existing file with no write under the lock stays private: a program that
writes a report between its database queries would otherwise publish half of it.

**Cost.** One allocation for each write, and a look at `/proc` for each writing thread at most once a second. After a handover, the opener of a descriptor stands for the writer.

**Tests.** `TestNextHolderSeesWritesFromBeforeTheLock`, `TestNextHolderSeesNewFileFromBeforeHandover`.
