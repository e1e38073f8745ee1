# A view created a name in a directory that write-behind had reserved

- **Found by** a model acting as tester. A view and a mount with `--acknowledge fsync` created one file with `O_EXCL`. Both succeeded, and the latter dropped its queue.
- **Cause.** A view conditioned its directories on their identity and access only. Plain and direct calls also use `IfUnreserved`.
- **Fix.** The commit requires each committed directory that gets a name to be unreserved. If that condition fails, the mount polls the directory and repeats the commit with the same reads, so the caller sees a conflict only if
  the holder has changed something that the view has observed. The wait is outside the mount's own write-behind claim, which a release of its reservations needs.
- **Cost.** One more condition for each such directory, and the wait that plain creates have.
- **Test.** `TestViewWaitsForReservedDirectory`.
