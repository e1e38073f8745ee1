# A wiped node never rebuilt from a slow source

**Found by** the core tester (a model): `slow_source_blocks_partition_copy`.

**Symptom and cause.** A page that took over 5 s restarted the copy, always from the same executor in the node's own site.

**Fix.** A source from which a copy did not finish is tried again only after all others, in any site.

**Test.** `TestCopyMovesToAnotherSiteIfItsSourceSendsNoPage`.

**Cost.** Such a copy crosses the WAN. It still does not end if every source takes over 5 s for a page.
