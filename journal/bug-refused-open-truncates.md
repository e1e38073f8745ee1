# A refused open emptied the file

- **Found by** a model acting as tester. `open(O_TRUNC)` through a bind mount or `/proc/PID/fd` gave `ESTALE` and emptied the file, if a process had mapped a version that another site had since rewritten.
- **Cause.** `AddFile` refused the descriptor after `Open` had made the rewrite, and the release of that descriptor committed it.
- **Fix.** `BeginTruncation`, which precedes every change, makes all refusals of a truncating open, and counts a mapping as a conflict. The kernel's repetition gets another node if the path allows it, and otherwise proceeds. Discarding the refused buffer was not enough: `O_APPEND` and a second `O_TRUNC` of the writer change the file inside `Open`.
- **Cost.** On a path without a lookup, the mapping sees the truncation, as on a local disk.
- **Test.** `TestTruncatingOpenBesideOutdatedMappingSucceeds`.
