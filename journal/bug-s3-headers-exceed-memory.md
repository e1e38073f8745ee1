# S3 headers were outside the memory budgets

- **Found by** a model that read the limits in the journal. 16,384 connections without a credential could hold 64 KiB of header each, and many times that as a map of short lines.
- **Cause.** net/http reads the header before a handler can reserve anything.
- **Fix.** The connection reserves 2 bytes for each byte and 160 for each line that it reads before the admission, above TLS and including a form's fields. The first 8 KiB are free, so a full budget
  does not stop the usual requests. After 3 s without memory the connection is closed.
- **Result.** 2,000 unfinished headers of 8,000 lines left a node with a limit of 512 MiB at 267 MiB, and all GETs succeeded. Before the fix, the node stopped answering. One run each.
- **Cost.** Slow senders of large headers can keep out other large headers and forms.
- **Limits.** Each connection still has its buffers and those 8 KiB. Up to 4 KiB of a pipelined header arrive with the previous request, and are not counted.
- **Test.** `TestLargeHeadersStayWithinTheMemoryLimit`.
