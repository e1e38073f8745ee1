# A transaction's removal of a directory left one with another mode and owner

- **Found by** a model acting as tester. A direct transaction appended to `job-1/log`, renamed that file away and removed `job-1`. The commit succeeded, but `job-1` remained, as root's with mode 0755.
- **Cause.** Missing parents are created after all mutations, for each creating mutation. One that later mutations had superseded thus recreated the deleted marker.
- **Fix.** `AppendCreations` omits a mutation that precedes the deletion of both its key and its directory. Dropping such mutations in the mount would have lost the results of counters, and served one interface only.
  No gate is needed: the node that submits a transaction writes its creations into the batch, so all replicas agree. Batches of format 1 derive them at decoding, and their `IsLegacy` keeps the former rule. A node of the previous release still has the bug.
- **Elsewhere.** Views send only each key's final state, and the Go client's `Delete` of a directory gave the right result before. The test covers both.
- **Cost.** One more pass over the mutations, and maps of the deleted keys if the transaction deletes a directory. Not measured.
- **Test.** `TestTransactionRemovesDirectoryInWhichItHasWritten`.
