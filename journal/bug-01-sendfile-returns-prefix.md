# A stalled sendfile returned a prefix as a success

- **Found by** `TestFlappingKeepsMajorityServing/partition_link:0-1`, seed 1: mount 1 read 512 bytes of value 1840, which has 102,400. The unchanged test repeated that, with the same key and value, in 1 of 60 runs on a busy machine.
- **Cause.** A descriptor's first transfer begins in the page cache, and that part ends at the cached size, here 512. A trace of one such call shows requests at offsets 0, 512, 66,048 and 102,400. Each looked the key up again. If a later lookup waited over a second and the file was rewritten meanwhile, the mount took its own wait for the caller's idle time and answered `ESTALE`; the lookup could also fail or be interrupted. The kernel discards an error after a partial transfer and returns the count. The failing run was not traced, so which of these errors it met is not known.
- **Fix.** The kernel stores a call's new offset only when it returns, so a request beyond the offset in the caller's arguments continues that call. It is served from the version of the thread's previous request, with no lookup and no timer (`read_calls.go`).
- **Test.** `TestStalledTransferReturnsOneWholeVersion`. The fault tests' report of a torn value now names the calls and the writes that the bytes came from. The unchanged fault test passed 50 times in a row on d61e5b6, on a busy machine. An earlier series ended in its twelfth run with a timeout of availability, at a load average near 700, and without a torn value.
- **Cost.** One more inspection of the caller for each later request of a transfer, and one lookup less. Not measured.
- **Remains.** If the blocks cannot be read, or a signal arrives, the kernel still returns a short count, and the next call continues or fails.
