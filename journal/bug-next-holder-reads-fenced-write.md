# The next holder read a refused write

- **Found by** the mount tester (a model). Script: `next_holder_reads_fenced_write`.
- **Symptom.** A deposit whose `close` gave `ENOLCK` took effect, because the next holder on that mount had read it from the write buffer.
- **Cause.** The fence was tested only at the commit.
- **Fix.** Whoever locks the file's state next drops a write buffer under a lost lock. A create or truncating `open` under one fails at once.
- **Test.** `TestNextHolderSeesNoChangeOfFormerHolder`.
- **Cost.** None.
