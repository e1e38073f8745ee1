# A shell's redirection under a lost lock reset a counter

- **Found by** a model acting as tester. The manual's `flock ... sh -c 'echo ... > counter'` left an empty file when its mount was paused for 4 s, and the next holder counted from 1.
- **Cause.** A shell opens the file, duplicates the descriptor and closes the original. That close committed the truncation. The lock's fence then refused the number.
- **Fix.** A close commits nothing if its caller holds a lock, the buffer is only the truncation of a file that had content, and the process has another descriptor of the same description. The kernel does not send that last fact, so the mount asks each writable descriptor of the file for its handle ID. Counting descriptors by inode number would mistake the lock's own descriptor for a copy. The truncation then commits with the first written bytes, at the last close, or at the unlock.
- **Cost.** Such a redirection takes one commit instead of two. Its output follows the rules of a rewrite, so a slow command's first bytes show after 10 s instead of 0.5 s.
- **Test.** `TestRedirectionUnderLostLockKeepsContent`, `TestLastCloseCommitsTruncationUnderLock`.
- **Remains.** Each later close acknowledges what has been written, so a redirection of several commands can leave the output of the first ones.
