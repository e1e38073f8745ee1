# Two more errors denied a change that had applied

- **Found by** the mount tester (a model), by reading. No script.
- **Causes.** After its commit, `SETATTR` reads the ancestors of an object without a mode, and returned that read's errno. A direct commit took a socket's `EPERM`
  inside an unknown outcome for a refusal, tested its conditions again, and could then report a conflict.
- **Fix.** Both give `EIO`.
- **Tests.** `TestFailedLookupAfterTruncationDoesNotDenyIt`, `TestUnknownOutcomeWithSocketErrorIsNoPathRefusal`.
- **Cost.** None.
