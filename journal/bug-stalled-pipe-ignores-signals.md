# Commands ignored SIGTERM and SIGINT while a pipe was stalled

- **Found by** a model, by reading, for `restore -`. Real processes showed it for `restore --list`, `restore --verify-only`, `backup -` and `get` too.
- **Cause.** The signals only cancel a context, which a blocked read or write does not see. Verifying a file never looked at it.
- **Fix.** Their input and standard output fail when the context ends. A read error in a backup's first line is no longer reported as "not a backup".
- **Tests.** `TestCancellationEndsCommandWithStalledPipe` and `TestCancellationEndsVerificationOfFile`.
- **Cost.** One more copy of piped data. In one run each, `get` of 1.1 GB into a pipe took 3.9 s before and 3.8 s after.
- **The same elsewhere.** Opening a named FIFO without a peer, writing to one that `get` names, and the output of `ls` and `top` blocked too.
  They now share `runCancelable`; `TestCancellationEndsCommandThatWaitsForFIFO`. A command that prints one report at its end still waits for a full pipe.
