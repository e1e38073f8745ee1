# Idle connections kept their largest buffers

**Found by** a model acting as tester. 2,500 clients read one object of 500 kB each and were then paused. Their node had a limit of 512 MiB and took 794 MiB, about 310 KiB more for each
client. With reads of 100 bytes it took 183 MiB.

**Cause.** A socket's buffers for ciphertext and for input grew to about 300 and 128 KiB, and never shrank. The send queue already borrowed its buffers.

**Fix.** A socket keeps 2 KiB of each. It borrows a larger one from a pool, and returns it when the write is complete or the input is exhausted. It remembers the sizes, so a stream does not copy as it grows.
The same run now ends at 386 MiB, which is the collector's goal.

**Rejected.** A sweep of idle connections would leave the buffers of all clients that read within its period.

**Cost.** Two pool operations for each write above 2 KiB, and for each wait of a connection that has once read more than that. In three alternating runs of `BenchmarkEcho` on a shared machine the ranges overlapped: 2.9 to 3.4 µs against 2.8 to 3.2 for 1 KiB with 256 in flight, and 7.1 to 7.2 ms against 7.0 to 7.6 for 4 MiB.

**Remains.** `crypto/tls` keeps a buffer of 16 KiB or more for a connection that has received a full record. Outside Linux a client keeps its input buffer.

**Test.** `TestIdleConnectionsKeepNoLargeBuffers`.
