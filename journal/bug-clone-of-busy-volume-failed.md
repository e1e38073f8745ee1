# A clone of a busy CSI volume failed

- **Found by** a model acting as tester. At 350 writes a second, four of five clones ended with `ABORTED`.
- **Cause.** A batch of 250 copies conflicts once for each source that changes, and got 16 attempts.
- **Fix.** It gets one attempt more than it has sources.
- **Cost.** None.
- **Test.** `TestCloneOutlastsAChangeOfEachSource`.
