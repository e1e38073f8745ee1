# Write-behind hides another writer's change

**Found by** a model acting as tester, with no fault.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With an append in the queue, a read missed another site's acknowledged append, and returned a content that no version ever had | The overlay answered without asking the store, for up to 2 s | A pending change in place keeps its base. A read checks that the store still has that version, by the cache's lease or a request, and otherwise waits for the batch | `TestReadBesideQueuedAppendHasAcknowledgedAppendOfOtherMount` |
| A rewrite after such an append kept the end of the truncated record, and `fsync` acknowledged that | The truncated size was provisional and lacked the other append, so the last bytes counted as later appends | If the other append came first, the open now waits for the exact size. If it came between the truncation and the batch, the rewrite gets `ESTALE` | `TestRewriteAfterQueuedAppendKeepsNoTruncatedBytes` |

**Cost.** A loop that reopens a stored file for each append can wait for a commit each time, as without write-behind. New and rewritten files are not affected.

**Rejected.** In the second case the rewrite could replace everything, but that erases an append that was acknowledged after the truncation.

**Wrong first fix.** Diverged files were recorded only by a hash. A model acting as tester found that ten of them made 31 of 3,000 unrelated files unwritable for good.
An entry now names its file (`TestDivergenceSparesFilesThatShareItsEntry`).

**Remains.** The record of diverged files does not pass through `upgrade-mount`, so a rewrite that is open across one is not protected.
