# Bug 5: the preload library and FUSE over io_uring broke promises

Neither part was released. Both are removed; commit 2a500f0 has their code and tests.

**Preload library.** The differential test found three seeds in which a `read` failed with `EACCES` after another process's
`chmod`. Its manual listed more: a raw system call on one of its descriptors got `EBADF`, a raw `fstat` showed a symbolic
link, and an unlinked file was lost under its holder (M3, M7). All follow from its design, which returns a descriptor that
the kernel has not opened ([preload-library.md](preload-library.md)), so no fix keeps the library useful.

**FUSE over io_uring.** A call at the instant of a worker's crash got `ECANCELED`, which C16 defines as "not applied". The
transport also collapsed under an overload of `applications.yaml` ([mount-io-uring.md](mount-io-uring.md)), and its tests are
skipped unless `fuse.enable_uring` is set, so CI never ran it.

**Tests.** The tests of request delivery and the fixed programs of `small_readers.txt` remain, and run on `/dev/fuse`.

**Cost.** On c5f78d6, `booking.yaml` with a site down ran at 60,000 operations/s with the library and 38,000 over io_uring,
against 36,000 by ordinary calls.
