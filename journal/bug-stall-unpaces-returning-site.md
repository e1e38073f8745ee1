# A site that returned to a long log kept the others' commits at seconds

- **Found by** a model acting as tester. At 30 operations/s, with 427 MiB of log, commits took up to 7.5 s for 20 s. 328 calls failed, and healthy nodes were evicted 7 times.
- **Cause.** Old entries were not [paced](catch-up.md) while commits had stalled for 250 ms, because those may wait for the receiver. The start of the site caused one such stall.
  The unpaced transfer then took the leaders' processors or links, so the stall lasted, and with it the exemption.
- **Fix.** During a stall only a member of the roster, or one of the five voters with the most entries of the stream, is exempt (`mayStallCommits`).
- **Cost.** The site stays at its pace. It served again 78 s after its return to 544 MiB, against 55 s for 427 MiB with the stall.
- **Test.** `TestBriefStallDoesNotUnpaceAReturningSite`. Without the fix a survivor loses its lease, and a write gets no outcome. With it, a stall of 350 ms delays a write by about 400 ms.

[The results](limits-faults.md#a-return-to-a-long-log) have the runs, and what remains on links that are half full.
