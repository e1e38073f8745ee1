# An open beside a streaming rewrite failed after 10 s

- **Found by** a model acting as tester. A child of a process that was rewriting a file at full speed got `EHOSTUNREACH` from `open`, on a serving cluster.
- **Cause.** The wait for the writer restarted whenever the writer was inside a write, so that a delay by the mount exposes no partial content. A streaming writer always is.
- **Fix.** Once the writer has added 4 MiB during the wait, its writes no longer restart it. A writer that is stuck in one write still does.
- **Cost.** The open then commits what has been written, as the manual says.
- **Test.** `TestWaitForStreamingWriterEnds`.
