# A checksum from the writer to the executor

**Problem.** TLS covers a transaction on each socket and the log's frames cover it on disk, but it spends most of its life in memory between them: in the
node that prepares it, a coordinator's queue, a pack, a leader's batch, a voter's log, a relay's filter and an executor's inbox. A bit that flipped there got a valid
checksum at the next stage. The guarantees admitted that, and a reader of the code found it.

## Design

A transaction changes its form five times, so no one checksum can follow it. Each form has its own, and **each stage seals its output before it verifies its input.**
One of the two then covers the bytes at every moment but that of the copy itself.

| Form | Checksum | Verified by | On a mismatch |
| --- | --- | --- | --- |
| Commit request | The client's, from protocol 5; otherwise that of the decoding | The node, after preparing | `ErrUnavailable`, and the client sends it again |
| Transaction | `Transaction.Checksum`, sent to the coordinator | The packer and the coordinator, after encoding | The same |
| Submission | A trailer, on the wire from version 5 | The leader, after assembling | It is omitted and sent again. If the coordinator's own copy is damaged, the outcome is unknown |
| Batch | A trailer over header and body, from cluster version 5 | Every receiver, a filtering relay, recovery and the decoder | See below |
| Decoded transaction, and its writes | In memory | The executor, before a verdict leaves it | The replica restarts from its disk |

**A damaged entry never commits,** because no voter accepts one. The receiver drops the message and names the entry to its sender, which checks its own copy and restarts if that is damaged.
If the damage had reached its log, it rejoins as a new voter, like any node with a damaged disk. So one flip costs one process.

| Rejected | Why |
| --- | --- |
| One checksum of the writer, verified only by executors, which stop | A flip in the leader commits, and stops every site, again after each restart |
| The same, but they skip the transaction | A flip in one voter makes that replica skip what the others apply |
| A checksum for each range, which survives filtering | 4 to 8 bytes for each operation, and it does not notice a range that a damaged slot number has filtered out |
| The cluster version alone says that a batch has a trailer | One bit turns 5 into 4. A flag in the header repeats it |
| A magic number marks the trailer | A value at the end of a version 4 batch could imitate it |
| The sender verifies each entry that it sends | Eight more passes, and a race with the encoding remains |

**Cost.** 8 bytes for each batch, submission and commit request, and about ten XXH3 passes over a value between the client and one executor. One pass over a transaction with a condition and two puts of
1.1 KiB in all takes 0.4 to 0.7 µs. The effect on the peak commit rate was not measured.

**Not covered.** The writer's own memory before it sends a request, answers on their way back, verdicts, Raft's indexes and terms, and the cluster map. Until `cluster finalize`, batches have no checksum.
A voter whose copy is damaged between its check and its write acknowledges an entry that it will discard, which counts as one lost disk.

**What failed.** Hashing a mutation's whole encoding allocated it within one time slice, so long lists are hashed in steps. The new work also moved the slices' boundaries, which put two
doublings of 14 MB into one slice and failed `TestI10UnrelatedTransactionsFinishDuringAnExpensiveOne`. That growth is now charged to the slice.

**Tests.** `TestFlippedBitOnTheWayToTheExecutorsChangesNoAnswer` flips a bit in the memory of a sender or receiver in the simulator. `TestEveryFlippedBitOfBatchIsDetected` tries every bit of each kind of batch.
Each other stage has a test with `Damaged` or `Checksum` in its name.
