# A node with a stalled disk blocked the check of the references

- **Found by** a model, by reading. Twelve processes then showed it, with one file system frozen and another node killed.
- **Symptom.** `status` kept saying that no check had shown a copy of every block, so it would not have counted missing blocks.
- **Cause.** The check waits for a node that answers and is not up, because it is about to return. One with a stalled disk stays so.
- **Fix.** Once it is out, the check runs without it and its copies.
- **Test.** `TestStalledNodeDelaysReferenceCheckOnlyUntilItIsOut`.
- **Unchanged.** `status --check` fails, and `remove` refuses an absent node, until the stalled node recovers or is stopped.
