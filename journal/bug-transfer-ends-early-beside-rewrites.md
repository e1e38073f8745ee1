# A `sendfile` beside rewrites ends after 64 KiB

**Found by** the full CI of 09bb086: `TestConcurrentTransfersNeverMixRewrites` had `transferred 65536 bytes with error <nil>, expected one whole version`.
It passed in the two full runs before, and in about 140 repetitions afterwards.

**Cause.** A request for pages stays in its node's list until its goroutine runs `finish`, after the reply. If that goroutine is preempted, the caller can complete its transfer and close the file, and after a rewrite another open can get the same node.
The new descriptor's first request took the old one for a concurrent read of another version, whose pages its call might have used. So its second request got `ESTALE`, which the kernel turns into a short count.
But the kernel drops a node's pages at each open, so the call could not have used them.

**How it was found.** A trace of 7,000 transfers had no refusal, but showed that successive descriptors reuse nodes. With a random delay of up to 40 ms before every fourth `finish`, three runs of three failed with the same message, after 149 to 643 transfers, in `readpass.chooseInCall`.
The failure in CI left no trace, so its cause is inferred from the equal symptom. Wrong guesses: a first request that was served from a write buffer, and a signal.

**Fix.** A request for pages records the last descriptor ID at its arrival, and later descriptors ignore it. That costs one more use of the table's mutex for each such request. With the same delay, 13,000 transfers were then whole.

**Test.** `TestUnfinishedReadAffectsOnlyEarlierDescriptors`.
