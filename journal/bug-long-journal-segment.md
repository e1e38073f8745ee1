# Lead: a journal segment over 32 MiB cannot be copied (no longer reachable)

A segment holds all keys that one transaction changed, and a page of a copy must fit a message of 32 MiB. A transaction has at most 8 MiB, so only
the parent directories that it creates could make a segment that long. The limit on execution cost counts those: by its weights, at most about 15 MB
of their keys pass. On real processes, 40 keys of 4 KiB with 254 new parents each, which are 20 MB, got `ErrTooLarge`.
