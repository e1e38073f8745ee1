# S3: the slowest paths

No real metadata service existed yet, so these runs used `tierstore s3` against `clienttest` in another process: real
sockets and object servers, no disk and no WAN. One request at a time, on a shared 32-core machine with a load average
near 7. Old and new alternated three times. The outliers are noise from that load, and are kept.

| Operation | Before | After | Change |
| --- | --- | --- | --- |
| GET 4 KiB | 973, 806, 792 µs | 678, 631, 638 µs | The access key was read before the object. It is now cached with its signing key, and its version is confirmed in the object's round trip. |
| PUT 4 KiB | 929, 1055, 1021 µs | 1049, 906, 1174 µs | None measurable: a write still confirms the key first. |
| GET of an 8 MiB range | 29, 26, 101 ms | 15, 57, 17 ms | The reader read ahead past the range. `WriteRangeTo` stops at its end. |
| List 1,000 keys | 7.5, 7.3, 9.3 ms | 5.0, 11.6, 4.4 ms | Object elements are written directly instead of through `encoding/xml`. The client's own listing took 1.4 ms. |

In one run, a 128 MiB PUT reached 479 MB/s against the client's 685, and a GET 804 MB/s against 753. The PUT computes MD5
in the receiving goroutine. That was left, because tools upload large files as parallel parts.

**The worst gap was not in this table.** AWS CLI 2.9.19 took 68 s for a script that takes 6 s. It sends
`Expect: 100-continue` with an empty file, `net/http` answers 200 without the 100, and the client later waits for a
minute. The script passed all along, and the current CLI does not stall; only the test's duration showed it. The
endpoint now sends the 100.

## On the real cluster

`BenchmarkOperations`, nine processes with the usual round trips, on the shared machine at a load average near 20. Writes
cost the same as through the client (40 ms for 4 KiB, 342 against 369 MB/s for 256 MiB), and reads about twice as much.

The worst gap was one that had just been added. A page of 1,000 common prefixes made 1,000 listings to prove that none
was empty, and took ten times as long as a page of keys. One listing without a delimiter now settles many small prefixes,
and is repeated while it settles at least 32. Alternating, on a busier machine: 96, 119 and 82 ms before; 20, 14 and 13 ms
after. A page of 1,000 large directories still costs a listing each.
