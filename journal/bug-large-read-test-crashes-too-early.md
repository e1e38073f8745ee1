# A test crashed the worker before its read had begun

- **Found by** a run of the mount's tests on busy processors. `TestLargeReadIsNotShortenedByWorkerCrash` got -1, and then failed 14 of 150 runs with ten copies on two CPUs.
- **Cause.** It let the first read of blocks pass, and took a second for a later request of the call. A read-ahead can be either. In each failure the first request had no reply yet, and a crash then gives `ECONNABORTED`, as documented.
- **Wrong guess.** A hedge of a slow first read: a delay there changed nothing.
- **Fix.** The store passes the bytes of the first request, whenever they are read, and the test waits until they have arrived. Two more tests had the same fixture, and `TestLargeReadIsNotShortenedBySignalOrOutage` had got -1 once too; it now waits in the same way before its signal. The assertions are unchanged, and 150 of 150 runs passed.
