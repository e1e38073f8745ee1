# The end of a transfer in a view was no condition

- Found by: the mount tester (a model). Script: `view_transfer_end_has_no_condition`.
- Symptom: a view archived a queue with `sendfile`, and committed although another site had appended to it.
- Cause: the kernel ends a transfer at the size that it knows, without a request, so the view saw only reads inside the file.
- Fix: a transfer's read that reaches the end, and the `open` of an empty file for reading, observe the size. A transfer
  fails if a read has shown another size than the lookup. A first attempt applied this to every read, and so broke the
  promise that reads inside a file conflict only with their bytes. A transfer that starts at the end sends no request at all;
  it stays open
  (`TestTransferFromEndOfFileInViewIsCondition`), as do `FIONREAD` and the offset after an append.
- Test: `TestEndOfTransferInViewIsCondition`, `TestTransferInViewConflictsWithEarlierAppend`,
  `TestInnerReadsOfViewAllowAppends`.
- Cost: such a read inspects the caller's system call.

Superseded by [view-observations.md](view-observations.md).
