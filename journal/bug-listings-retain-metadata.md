# Concurrent S3 listings exceeded the memory limit

- **Found by** a model, once. It repeats only if the objects have large metadata.
- **Cause.** A listing reserves 1 KiB for each key, but kept all attributes of its 1,000 objects, from several pages of the store.
- **Fix.** It keeps only the attribute that has the ETag.
- **Test.** `TestListingRetainsNoUserMetadata`.
- **What remains.** The page in flight, of up to 4 MiB, is outside the reservation. Most of these listings get `SlowDown`, as before.

Peak RSS of the endpoint's node, with `memory_limit` 256 MiB and 200 concurrent listings, in one run each:

| Metadata of each object | Before | After |
| --- | --- | --- |
| None | 162 MiB | |
| 2 kB | 226 MiB | |
| 8 kB | 305 MiB | 227 MiB |
| 16 kB | 454 MiB | 242 MiB |
