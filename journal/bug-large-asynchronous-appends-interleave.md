# Asynchronous appends above 1 MiB interleaved

- **Found by** a model acting as tester. Two sites appended 3 MiB records through io_uring with `O_DSYNC`, and none of six was whole.
- **Cause.** The kernel splits a call after 256 pages. The mount learns the call's length from the caller's arguments, which io_uring and `io_submit` do not show, so each request was an append of its own.
- **Fix.** Such an append fails with `EMSGSIZE` if its request may be full, which is above 1 MiB less one page. Holding it is impossible: if the call ends there, its reply must be the acknowledgment.
- **Test.** `TestAsynchronousAppendIsWholeOrRefused`.
- **Cost.** These appends are refused even with a single writer. Use `write`, or smaller records.
- **Remains.** A vectored asynchronous append whose buffers span over 256 pages with fewer bytes is still split.
