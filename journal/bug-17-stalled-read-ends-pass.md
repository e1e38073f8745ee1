# A short outage ended a pass

- **Found by** the histories tester (a model): `stalled_read_ends_pass`. A reader that never paused got `ESTALE` after a cut of 2 s.
- **Cause.** The idle second was measured after the mount's own wait for the lookup.
- **Fix.** It is measured at the arrival of the request, and a failed read's duration does not count. Within one system call [no timer applies](bug-01-sendfile-returns-prefix.md). A pause of the mount between two calls still counts, and gives `ESTALE`.
- **Test.** `TestOutageDoesNotEndPass`. The fix costs one read of the clock.
