# Asynchronous appends above 1 MiB interleaved

- **Found by** a model acting as tester. Two sites appended 3 MiB records through io_uring with `O_DSYNC`, and none of six was whole.
- **Cause.** The kernel splits a call after 256 pages. The mount learns the call's length from the caller's arguments, which io_uring and `io_submit` do not show, so each request was an append of its own.
- **Fix.** Such an append fails with `EMSGSIZE` if its request may be full, which is above 1 MiB less one page. Holding it is impossible: if the call ends there, its reply must be the acknowledgment.
- **Test.** `TestAsynchronousAppendIsWholeOrRefused`.
- **Cost.** These appends are refused even with a single writer. Use `write`, or smaller records.
- **Vectored appends.** The kernel also splits a call after 256 buffers, and such a first request equals that of a whole call of 256 bytes. With `O_DSYNC` its reply must follow its commit, so no
  mount can keep the call whole. A later request is recognizable, because the cached size grows only when the call returns. It now commits only directly behind the first, and otherwise fails, which
  the kernel turns into a short count (`TestVectoredAsynchronousAppendIsContiguousOrShort`). That costs a search of the caller's descriptors for each synchronous one of 256 bytes or more.
- **A regression of that fix.** A tester (a model) showed that a file's only writer got short counts whenever a commit fell between two requests ([bug-lone-vectored-append-is-short.md](bug-lone-vectored-append-is-short.md)).
- **Remains.** The first part of a short call stays in the file (`TestVectoredAsynchronousAppendIsOneCommit`). A stat or poll that raises the cached size between two requests hides that they are one call, and so does a process without a descriptor.
