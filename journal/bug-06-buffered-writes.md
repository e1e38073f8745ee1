# Bugs 6, 7, 9, 10, 12, 13 and 23: a reverted fix

These bugs are open. Commit c575f4f has a fix, its tests and a journal file for each, and passed their scripts.

With it, nine fault tests reported histories that are not linearizable, so it was reverted. In each report that was read, a slow
write overlaps a later write of the same key. The suspect is `submitAfterReplacement`, which acknowledges a rewrite without
applying it if the other has the later wall time. That was not isolated from the rest of the commit.
