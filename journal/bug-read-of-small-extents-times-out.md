# An object of many small stored extents commits, and its reads time out

- **Found by** a tester (a model), on a busy machine.
- **Symptom.** A `Put` of a `Concat` of 100,000 slices of `CopyOf`, 8 bytes each, commits. Three successive `Get`s of the 800 KB each timed out after 10 s.
  With 1,000 slices of the same total size they succeeded. The documented limit is 262,144 extents.
- **Cause.** `Cache.Read` fetches each extent separately, 16 at a time, and the client sizes its requests by bytes only. Defragmentation follows only a patch or an append.
- **Not fixed.**
- **Test.** `TestReadOfNearbySmallExtentsSharesRequests` is expected to fail. A read of 1,000 extents within 200 KB of one block makes 1,000 block reads, and the test allows 100.
  A fix that defragments such an object at its commit would need a test at that layer instead.

## The fix

- A read with 16 or more extents of up to 1 KiB inside one aligned 64 KiB of a block fetches and caches one segment that covers them. The test now passes.
- Extents that are scattered over many blocks gain nothing from that, so a commit of many short extents also starts defragmentation, which continues until it is done.
- **Rejected.** Caching the whole aligned 64 KiB, which would suit every read alike: a reader does not know where a block ends.
