# A brief shortage of descriptors stopped the voters

- **Found by** a model acting as tester. While a returning site read old log entries, a limit on descriptors for 1 s restarted the voters that served them, and all writes stopped.
- **Cause.** Each read of a spilled entry opens its segment, and every error of that restarted the replica. The block store already told errors of the process from errors of the file.
- **Fix.** Both use `diskio.IsTransient`. The replica repeats such a read after the next heartbeat.
- **Cost.** A node that catches up waits as long as the shortage at its source lasts. A failed write of a log still restarts the replica.
- **Test.** `TestReadOfOldEntryOutlastsDescriptorShortage`.
