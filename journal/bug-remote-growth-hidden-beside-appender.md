# Remote growth stayed hidden beside a local appender

- **Found by** a model acting as tester. Beside a logger that appended every 5 ms, `sendfile` found the end of the file before bytes that another site had appended 8 s earlier.
- **Cause.** The poll skipped a file with uncommitted changes, and such a log always has some.
- **Fix.** The poll raises the cached size to the committed one, unless the buffer has truncated the file. It does not add the buffered appends, because a commit in flight would count them twice.
- **Cost.** Two notifications for each poll that finds such a growth.
- **Test.** `TestPollFindsRemoteGrowthBesideBufferedAppend`.
