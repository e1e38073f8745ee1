# A `sendfile` beside rewrites ends after 64 KiB

**Found by** the full CI of 09bb086: `TestConcurrentTransfersNeverMixRewrites` had `transferred 65536 bytes with error <nil>, expected one whole version`.
It passed in the two full runs before, and in about 140 repetitions afterwards.

**Cause.** Unknown. The test blocks `SIGURG` and `SIGCHLD`, and the run was no slower than others, so probably the mount refused the call's second request, which the kernel turns into a short count.
By reading, `readpass.chooseForPages` does that if the shared pages are ambiguous, and `cursor.chooseVersion` if the first request was served from a write buffer. Logging each refusal of a later request would tell.

**Open.**
