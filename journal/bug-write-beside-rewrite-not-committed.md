# A write beside another process's rewrite missed its commit after 0.5 s

- **Found by** a model acting as tester. If the rewrite was of a new file or began with `ftruncate`, a second process's write stayed invisible to other sites.
- **Cause.** That write joined the rewrite's buffer, which the write-back leaves to the close.
- **Fix.** The write-back commits a buffer to which a second descriptor has written. The manual lists that among the early commits.
- **Cost.** None.
- **Test.** `TestWriteBesideRewriteOfOtherProcessIsWrittenBack`.
